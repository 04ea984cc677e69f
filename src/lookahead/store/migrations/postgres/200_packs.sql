-- The large data of runs, in the object store: see `store.packs`.
CREATE TABLE stashes (
    run text COLLATE "C" REFERENCES runs ON DELETE CASCADE,
    place text COLLATE "C",
    prefix text COLLATE "C" NOT NULL UNIQUE,
    volume text COLLATE "C" NOT NULL REFERENCES volumes,
    added timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (run, place)
) WITH (vacuum_truncate = off);
CREATE INDEX ON stashes (volume);

CREATE TABLE packs (
    run text COLLATE "C" REFERENCES runs ON DELETE CASCADE,
    key text COLLATE "C",
    object text COLLATE "C" NOT NULL,
    slices int NOT NULL,  -- Its rows in `objects`.
    PRIMARY KEY (run, key)
) WITH (vacuum_truncate = off);
ALTER TABLE sizes ADD packs bigint NOT NULL DEFAULT 0;

CREATE FUNCTION discard_stash() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lookahead.discard(OLD.prefix, OLD.run, OLD.added);
    RETURN NULL;
END $$;
CREATE TRIGGER discard_stash AFTER DELETE ON stashes FOR EACH ROW EXECUTE FUNCTION discard_stash();

-- Returns the prefix of a run's stash, which is made if need be, or null if the attempt is of a deleted run.
CREATE FUNCTION stash_for(name text, attempt int, its_place text, period float8) RETURNS text LANGUAGE plpgsql
SET enable_seqscan = off AS $$
BEGIN
    PERFORM barrier();
    PERFORM FROM runs WHERE id = name AND base < attempt FOR KEY SHARE;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    IF NOT EXISTS (SELECT FROM stashes WHERE run = name AND place = its_place) THEN
        INSERT INTO stashes
        SELECT name, its_place, chosen || '/' || replace(gen_random_uuid()::text, '-', '') || '/', chosen
        FROM volume_for(its_place, now(), period) chosen ON CONFLICT DO NOTHING;
    END IF;
    RETURN (SELECT prefix FROM stashes WHERE run = name AND place = its_place);
END $$;

-- Makes an object that has been written count as a pack. Returns false if the run has been deleted meanwhile.
CREATE FUNCTION add_pack(its_run text, its_key text, its_prefix text, its_object text) RETURNS boolean LANGUAGE plpgsql
SET enable_seqscan = off AS $$
BEGIN
    PERFORM barrier();
    PERFORM FROM runs WHERE id = its_run FOR KEY SHARE;
    IF NOT EXISTS (SELECT FROM stashes WHERE prefix = its_prefix) THEN
        PERFORM discard(its_prefix, its_run);
        RETURN false;
    END IF;
    INSERT INTO packs SELECT its_run, its_key, its_object, count(*) FROM objects WHERE name = its_object
    ON CONFLICT DO NOTHING;
    IF FOUND THEN
        UPDATE sizes SET packs = sizes.packs + 1 WHERE run = its_run;
    END IF;
    RETURN true;
END $$;

-- As `is_whole`, for one of a run's packs, or with no key for all of them.
CREATE FUNCTION has_packs(its_run text, its_key text) RETURNS boolean LANGUAGE plpgsql STABLE
SET enable_seqscan = off AS $$
BEGIN
    IF (SELECT s.packs FROM lookahead.sizes s WHERE run = its_run)
        > (SELECT count(object) FROM lookahead.packs WHERE run = its_run)
    OR EXISTS (
        SELECT FROM lookahead.packs WHERE run = its_run AND key = coalesce(its_key, key)
            AND slices > (SELECT count(data) FROM lookahead.objects WHERE name = object)
    ) THEN
        RAISE data_corrupted USING MESSAGE = format('this server''s disk has lost files of run %s', its_run);
    END IF;
    RETURN true;
END $$;

-- As before, and a stash keeps its volume too.
CREATE OR REPLACE FUNCTION discard_volumes(before timestamptz) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    old text;
BEGIN
    FOR old IN SELECT id FROM volumes WHERE until < before LOOP
        CONTINUE WHEN EXISTS (SELECT FROM runs WHERE volume = old) OR EXISTS (SELECT FROM loose_objects WHERE volume = old)
            OR EXISTS (SELECT FROM bundles WHERE volume = old) OR EXISTS (SELECT FROM stashes WHERE volume = old);
        DELETE FROM volumes WHERE id = old;
        PERFORM discard(old || '/', NULL);
    END LOOP;
EXCEPTION WHEN foreign_key_violation THEN  -- A writer has come just now.
END $$;

-- Deletes up to 8 MB of the objects below a prefix, which may have gigabytes. Returns whether some may be left.
DROP FUNCTION delete_objects;
CREATE FUNCTION delete_objects(prefix text) RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    last text COLLATE "C";
BEGIN
    SELECT name INTO last FROM objects WHERE name >= prefix AND name < prefix || '~' ORDER BY name OFFSET 2000 LIMIT 1;
    DELETE FROM objects WHERE name >= prefix AND name <= coalesce(last, prefix || '~');
    RETURN last IS NOT NULL;
END $$;
