-- The parts of large shipped folders: see `store.parts`. These rows come first, then the parts, and the bundle last.
CREATE TABLE bundle_parts (
    bundle text,
    part text,
    added timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (bundle, part)
) WITH (vacuum_truncate = off);
CREATE INDEX ON bundle_parts (part);

CREATE FUNCTION release_parts() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    DELETE FROM lookahead.bundle_parts WHERE bundle = OLD.hash;
    RETURN NULL;
END $$;
CREATE TRIGGER release_parts AFTER DELETE ON bundles FOR EACH ROW EXECUTE FUNCTION release_parts();

-- As before, and a part goes to the bucket only after every folder that it belongs to.
CREATE OR REPLACE FUNCTION is_idle(folder text) RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM batches WHERE bundle = folder)
        AND NOT EXISTS (SELECT FROM runs WHERE bundle = folder AND object IS NULL)
        AND NOT EXISTS (
            SELECT FROM bundle_parts WHERE part = folder AND (SELECT object FROM bundles WHERE hash = bundle) IS NULL
        );
END $$;
