-- Where each gateway's slots may be in use: see calls/ledger.py.
CREATE TABLE ledgers (
    boot text PRIMARY KEY,
    term bigint NOT NULL,  -- A write from an earlier term of its gateway is refused.
    serial bigint NOT NULL,  -- So is one that arrives after a later one.
    bounds bytea  -- Null if its gateway has written none.
);
