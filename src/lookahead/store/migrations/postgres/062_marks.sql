-- The last time at which each gateway was here. It keeps that on its own disk too: see `store.memory`.
CREATE TABLE marks (
    gateway text COLLATE "C" PRIMARY KEY,
    boot text NOT NULL,
    at bigint NOT NULL  -- Unix time in microseconds, which never goes back.
) WITH (fillfactor = 20, vacuum_truncate = off);

-- Whether records are written encrypted. That begins once no gateway is left that could not read them.
ALTER TABLE version ADD sealed boolean NOT NULL DEFAULT false;
