-- See `core.callers`. Runs that an operator submits have the team '', which has no row.
CREATE TABLE teams (
    name text COLLATE "C" PRIMARY KEY,
    weight float8 NOT NULL DEFAULT 1,
    max_priority int NOT NULL DEFAULT 0,
    budget jsonb
);

CREATE TABLE tokens (
    id text COLLATE "C" PRIMARY KEY,
    hash bytea NOT NULL,
    role text NOT NULL CHECK (role IN ('team', 'runner')),
    team text COLLATE "C" REFERENCES teams CHECK (team IS NOT NULL OR role = 'runner'),
    created timestamptz NOT NULL DEFAULT now(),
    revoked timestamptz  -- The row stays, so that a late copy of the request that made it cannot bring it back.
);

CREATE TABLE team_keys (
    team text COLLATE "C" REFERENCES teams,
    name text COLLATE "C",
    value bytea,  -- Encrypted. Null once it has been deleted.
    changed timestamptz NOT NULL,
    PRIMARY KEY (team, name)
);

-- A team may run only the folders that it has uploaded itself.
CREATE TABLE team_folders (
    bundle text REFERENCES bundles ON DELETE CASCADE,
    team text COLLATE "C",
    PRIMARY KEY (bundle, team)
);

ALTER TABLE runs ADD team text COLLATE "C" NOT NULL DEFAULT '';
ALTER TABLE batches ADD team text COLLATE "C" NOT NULL DEFAULT '';
CREATE INDEX ON runs (team, submitted) WHERE team <> '';

CREATE FUNCTION note_team() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    stored text;
BEGIN
    IF TG_TABLE_NAME = 'runs' THEN
        stored := NEW.id;
    ELSE
        stored := NEW.name;
    END IF;
    NEW.team := coalesce(substring(stored FROM '^team:([A-Za-z0-9][A-Za-z0-9_.-]{0,39})/'), '');
    RETURN NEW;
END $$;
CREATE TRIGGER note_team BEFORE INSERT ON runs FOR EACH ROW
    WHEN (starts_with(NEW.id, 'team:')) EXECUTE FUNCTION note_team();
CREATE TRIGGER note_team BEFORE INSERT ON batches FOR EACH ROW
    WHEN (starts_with(NEW.name, 'team:')) EXECUTE FUNCTION note_team();
