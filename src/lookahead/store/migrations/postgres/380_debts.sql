-- Answers that providers have stored for guesses, and that may have to be deleted: `store.debts` describes them.
CREATE TABLE debts (
    id uuid PRIMARY KEY,
    creditor bytea NOT NULL,  -- A keyed hash of the team, the route and the credentials.
    run text NOT NULL,  -- It may be deleted first.
    epoch int NOT NULL,
    answer bytea NOT NULL,  -- Encrypted: a version, the call's key and the answer's id.
    is_unwanted boolean NOT NULL,
    at timestamptz NOT NULL DEFAULT now()
) WITH (vacuum_truncate = off);
CREATE INDEX ON debts (creditor);
