-- What is known of each team's programs from their earlier runs: `core.learning` describes it.
CREATE TABLE programs (
    id bytea PRIMARY KEY,  -- A hash of the team, the script's name and its code.
    team text NOT NULL,
    revision bigint NOT NULL,
    known bytea NOT NULL,  -- It begins with its format's version.
    at timestamptz NOT NULL DEFAULT now()
) WITH (vacuum_truncate = off);
