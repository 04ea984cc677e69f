-- Sealed runs: `store.sealer` describes how they are made, and `store.sweeper` how they go.

-- Whether runs are sealed. That begins once no gateway is left that could not read them.
ALTER TABLE version ADD seals_runs boolean NOT NULL DEFAULT false;

-- A volume has the objects of the runs that ended in one period. Its id begins with "table" or "bucket".
CREATE TABLE volumes (id text COLLATE "C" PRIMARY KEY, until timestamptz NOT NULL) WITH (vacuum_truncate = off);

ALTER TABLE runs
    ADD volume text COLLATE "C",
    ADD object text COLLATE "C",  -- "VOLUME/TOKEN/", which begins the name of each object of a sealed run.
    ADD starts int,  -- How many rows of the kind PLACE those have,
    ADD sealed_rows bigint,  -- and how many in all.
    ADD FOREIGN KEY (volume) REFERENCES volumes NOT VALID;
CREATE INDEX ON runs (shelf, state, ended) WHERE object IS NULL;
CREATE INDEX ON runs (volume) WHERE volume IS NOT NULL;

-- The objects that are kept here, with a partition for each volume. Each slice fits a page, so a count shows a lost one.
CREATE TABLE objects (name text COLLATE "C", slice int, data bytea NOT NULL, PRIMARY KEY (name, slice))
    PARTITION BY RANGE (name);
ALTER TABLE objects ALTER data SET STORAGE PLAIN;
ALTER TABLE sizes ADD slices bigint NOT NULL DEFAULT 0;

-- The objects that may exist though no run names them. With a `volume` they are being written, and without, to be deleted.
CREATE TABLE loose_objects (
    prefix text COLLATE "C" PRIMARY KEY,
    run text COLLATE "C",  -- Null for a whole volume.
    volume text COLLATE "C" REFERENCES volumes,
    due timestamptz NOT NULL DEFAULT now(),  -- When the writer is given up on, or the objects are deleted.
    ended timestamptz,  -- Of a deleted run, until the sweeper has seen whether it `has_expired`.
    has_expired boolean NOT NULL DEFAULT false
) WITH (vacuum_truncate = off, autovacuum_vacuum_scale_factor = 0.01);
CREATE UNIQUE INDEX ON loose_objects (run) WHERE volume IS NOT NULL;
CREATE INDEX ON loose_objects (due);

CREATE FUNCTION discard(its_prefix text, its_run text, its_end timestamptz DEFAULT NULL) RETURNS void LANGUAGE sql AS $$
    INSERT INTO lookahead.loose_objects (prefix, run, ended) VALUES (its_prefix, its_run, its_end)
    ON CONFLICT (prefix) DO UPDATE SET volume = NULL, due = clock_timestamp()
$$;

CREATE FUNCTION discard_objects() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lookahead.discard(OLD.object, OLD.id, OLD.ended);
    RETURN NULL;
END $$;
CREATE TRIGGER discard_objects AFTER DELETE ON runs FOR EACH ROW
    WHEN (OLD.object IS NOT NULL) EXECUTE FUNCTION discard_objects();

-- Attaching a partition locks out no reader. The trigger also fires when runs are copied from another store.
CREATE FUNCTION add_partition() RETURNS trigger LANGUAGE plpgsql SET search_path = lookahead AS $$
BEGIN
    IF to_regclass('objects_' || NEW.id) IS NULL THEN
        EXECUTE format(
            'CREATE TABLE %1$I (LIKE objects INCLUDING ALL) WITH (vacuum_truncate = off, toast_tuple_target = 8160, '
            'autovacuum_freeze_min_age = 0); ALTER TABLE objects ATTACH PARTITION %1$I FOR VALUES FROM (%2$L) TO (%3$L)',
            'objects_' || NEW.id, NEW.id || '/', NEW.id || '/~'
        );
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER add_partition AFTER INSERT ON volumes FOR EACH ROW
    WHEN (NEW.id LIKE 'table%') EXECUTE FUNCTION add_partition();
ALTER TABLE volumes ENABLE ALWAYS TRIGGER add_partition;

-- Returns whether the partition is gone. Readers queue behind the lock, so it soon gives up.
CREATE FUNCTION drop_partition(volume text) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    IF NOT may_discard() THEN
        RETURN false;
    END IF;
    EXECUTE format('DROP TABLE IF EXISTS %I', 'objects_' || volume);
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

CREATE FUNCTION delete_objects(prefix text) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    DELETE FROM objects WHERE name >= prefix AND name < prefix || '~';
END $$;

-- Finds or makes the volume for a run that ended at this time. No id is used twice, so a late delete does no harm.
CREATE FUNCTION volume_for(place text, ended timestamptz, period float8) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    its_end timestamptz := to_timestamp(ceil(extract(epoch FROM ended) / period) * period);
    chosen text;
BEGIN
    SELECT id INTO chosen FROM volumes WHERE until = its_end AND starts_with(id, place) ORDER BY id LIMIT 1 FOR KEY SHARE;
    IF NOT FOUND THEN
        chosen := concat_ws('_', place, to_char(its_end AT TIME ZONE 'UTC', 'YYYYMMDD'), right(gen_random_uuid()::text, 12));
        INSERT INTO volumes VALUES (chosen, its_end);
    END IF;
    RETURN chosen;
END $$;

-- Lists for deletion the volumes that ended before this time, and that no run, folder or writer uses.
CREATE FUNCTION discard_volumes(before timestamptz) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    old text;
BEGIN
    FOR old IN SELECT id FROM volumes WHERE until < before LOOP
        CONTINUE WHEN EXISTS (SELECT FROM runs WHERE volume = old) OR EXISTS (SELECT FROM loose_objects WHERE volume = old)
            OR EXISTS (SELECT FROM bundles WHERE volume = old);
        DELETE FROM volumes WHERE id = old;
        PERFORM discard(old || '/', NULL);
    END LOOP;
EXCEPTION WHEN foreign_key_violation THEN  -- A writer has come just now.
END $$;

-- Changes whenever a run gains or loses a row or a kept file, or is started again.
CREATE FUNCTION edition_of(name text) RETURNS text LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
BEGIN
    RETURN (
        SELECT concat_ws(' ', encode(ticket, 'hex'), epoch, state, (SELECT xmin::text FROM sizes WHERE run = name))
        FROM runs WHERE id = name
    );
END $$;

-- Replaces a run's rows and kept files with objects that have been read back, unless the run has changed since it was
-- read or the writer has been given up on. Rows on another shelf than 0 are left there, to go when it is emptied.
-- The intents of `open_keys` stay as rows, since `save` accepts no late outcome without one (kinds 3 and 7).
CREATE FUNCTION seal(name text, its_prefix text, edition text, its_starts int, its_rows bigint, open_keys text[])
RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    home smallint;
    its_volume text;
    intents records[];
BEGIN
    SELECT shelf INTO home FROM runs WHERE id = name AND object IS NULL FOR UPDATE SKIP LOCKED;
    IF FOUND AND edition_of(name) = edition THEN
        DELETE FROM loose_objects WHERE prefix = its_prefix AND volume IS NOT NULL RETURNING volume INTO its_volume;
    END IF;
    IF its_volume IS NULL THEN
        IF EXISTS (SELECT FROM runs WHERE id = name AND object = its_prefix) THEN
            RETURN true;
        END IF;
        PERFORM discard(its_prefix, name);
        RETURN false;
    END IF;
    UPDATE runs SET shelf = 0, volume = its_volume, object = its_prefix, starts = its_starts, sealed_rows = its_rows
    WHERE id = name;
    IF open_keys <> '{}' THEN
        intents := ARRAY(SELECT r FROM records r WHERE run = name AND kind IN (3, 7) AND key = ANY (open_keys));
    END IF;
    IF home = 0 THEN
        DELETE FROM ONLY records WHERE run = name;
    END IF;
    DELETE FROM files WHERE run = name;
    INSERT INTO sizes (run, rows, slices)
    SELECT seal.name, 0, count(*) FROM objects o WHERE o.name >= its_prefix AND o.name < its_prefix || '~'
    ON CONFLICT (run) DO UPDATE SET rows = 0, pieces = 0, slices = excluded.slices;
    IF intents IS NOT NULL THEN
        INSERT INTO records SELECT * FROM unnest(intents);
    END IF;
    RETURN true;
END $$;

-- Puts some of a sealed run's rows back, in place of any copies.
CREATE FUNCTION unseal_rows(name text, its_prefix text, kinds smallint[], keys text[], numbers bigint[], datas bytea[])
RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    PERFORM FROM runs WHERE id = name AND object = its_prefix FOR NO KEY UPDATE;
    IF FOUND THEN
        DELETE FROM records WHERE run = name AND (kind, key, number) IN (SELECT * FROM unnest(kinds, keys, numbers));
        INSERT INTO records SELECT name, r.* FROM unnest(kinds, keys, numbers, datas) r;
    END IF;
END $$;

-- Lets go of a sealed run's objects, once all of its rows and kept files are back.
CREATE FUNCTION unseal(name text, its_prefix text) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    UPDATE runs SET volume = NULL, object = NULL, starts = NULL, sealed_rows = NULL WHERE id = name AND object = its_prefix;
    IF FOUND THEN
        UPDATE sizes SET slices = 0, rows = (SELECT count(*) FROM records WHERE run = name) WHERE run = name;
        PERFORM discard(its_prefix, name);
    END IF;
END $$;

-- As before, and the record of a sealed run includes those of its objects that are kept here.
CREATE OR REPLACE FUNCTION is_whole(name text, with_record boolean) RETURNS boolean LANGUAGE plpgsql STABLE
SET enable_seqscan = off AS $$
DECLARE
    size lookahead.sizes;
    its_prefix text;
    is_damaged boolean;
BEGIN
    SELECT * INTO size FROM lookahead.sizes WHERE run = name;
    IF NOT FOUND THEN
        RETURN true;
    END IF;
    SELECT count(ticket) = 0, min(object) INTO is_damaged, its_prefix FROM lookahead.runs WHERE id = name;
    IF with_record AND NOT is_damaged THEN
        is_damaged := size.rows > (SELECT count(data) FROM lookahead.records WHERE run = name);
    END IF;
    IF with_record AND NOT is_damaged AND size.slices > 0 THEN
        SELECT size.slices > count(data) INTO is_damaged FROM lookahead.objects o
        WHERE o.name >= its_prefix AND o.name < its_prefix || '~';
    END IF;
    IF is_damaged THEN
        RAISE data_corrupted USING MESSAGE = format('this server''s disk has lost a part of run %s', name);
    END IF;
    RETURN true;
END $$;
