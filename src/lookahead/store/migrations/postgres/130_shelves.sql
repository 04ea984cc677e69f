-- Shelves: `store.shelves` describes them. Shelf 0 is the table `records` itself, and a query of it reads all five.
ALTER TABLE runs ADD shelf smallint NOT NULL DEFAULT 0;

CREATE TABLE shelves (
    number smallint PRIMARY KEY,
    is_open boolean NOT NULL,  -- True of the one shelf that takes new runs.
    since timestamptz NOT NULL DEFAULT now(),
    marked bigint NOT NULL DEFAULT 0  -- How many of its pages `mark_new_rows` has read.
) WITH (vacuum_truncate = off);
INSERT INTO shelves SELECT number, number = 0 FROM generate_series(0, 4) number;

-- Makes the tables, and `shelve`, which adds to one shelf the rows of the batches that belong there.
-- That has a statement for each table, so that no save has to plan one.
DO $shelves$
DECLARE
    name text;
    branches text := '';
BEGIN
    FOR number IN 0 .. 4 LOOP
        name := 'records' || coalesce('_' || nullif(number, 0), '');
        IF number > 0 THEN
            EXECUTE format($$
                CREATE TABLE %1$I (PRIMARY KEY (run, kind, key, number)) INHERITS (records)
                    WITH (autovacuum_enabled = off, toast.autovacuum_enabled = off, toast_tuple_target = 8160);
                CREATE TRIGGER count_added AFTER INSERT ON %1$I REFERENCING NEW TABLE AS added
                    FOR EACH STATEMENT EXECUTE FUNCTION count_added();
                CREATE TRIGGER count_removed AFTER DELETE ON %1$I REFERENCING OLD TABLE AS removed
                    FOR EACH STATEMENT EXECUTE FUNCTION count_removed()
            $$, name);
        END IF;
        branches := branches || format($$
            WHEN %s THEN
                INSERT INTO lookahead.%I SELECT b.id, r.kind, r.key, r.number, r.data
                FROM unnest(row_batches, kinds, keys, numbers, datas) r (place, kind, key, number, data)
                JOIN unnest(ids, homes) WITH ORDINALITY b (id, home, place) USING (place)
                WHERE b.home = target ON CONFLICT DO NOTHING;
        $$, number, name);
    END LOOP;
    EXECUTE format($function$
        CREATE FUNCTION shelve(
            target smallint, ids text[], homes smallint[],
            row_batches int[], kinds smallint[], keys text[], numbers bigint[], datas bytea[]
        ) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN
            PERFORM set_config('lookahead.is_shelved', 'on', true);
            CASE target %s END CASE;
            PERFORM set_config('lookahead.is_shelved', 'off', true);
        END $$
    $function$, branches);
END $shelves$;

-- Sends a row that is added to `records` in any other way to its run's shelf. The writer holds the lock on the run.
CREATE FUNCTION route_row() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    home smallint := (SELECT shelf FROM lookahead.runs WHERE id = NEW.run);
BEGIN
    IF home > 0 THEN
        PERFORM lookahead.shelve(
            home, ARRAY[NEW.run], ARRAY[home], '{1}', ARRAY[NEW.kind], ARRAY[NEW.key], ARRAY[NEW.number], ARRAY[NEW.data]
        );
        RETURN NULL;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER route_row BEFORE INSERT ON records FOR EACH ROW
    WHEN (current_setting('lookahead.is_shelved', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION route_row();

-- A run gets the open shelf as it first starts, unless it has rows already, as a retry does.
CREATE FUNCTION choose_shelf() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
    home smallint := (SELECT max(number) FROM lookahead.shelves WHERE is_open);
BEGIN
    IF home > 0 AND NOT EXISTS (SELECT FROM lookahead.records WHERE run = NEW.id) THEN
        NEW.shelf := home;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER shelve_new BEFORE INSERT ON runs FOR EACH ROW
    WHEN (NEW.state = 'running') EXECUTE FUNCTION choose_shelf();
CREATE TRIGGER shelve_claimed BEFORE UPDATE OF state ON runs FOR EACH ROW
    WHEN (NEW.state = 'running' AND OLD.epoch = OLD.base) EXECUTE FUNCTION choose_shelf();

-- Moves a run's rows to shelf 0, so that they keep no other shelf from being emptied.
CREATE FUNCTION unshelve(name text) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    home smallint;
BEGIN
    SELECT shelf INTO home FROM runs WHERE id = name FOR NO KEY UPDATE SKIP LOCKED;
    IF home > 0 THEN
        UPDATE runs SET shelf = 0 WHERE id = name;
        PERFORM set_config('lookahead.is_shelved', 'on', true);
        EXECUTE format(
            'WITH moved AS (DELETE FROM %I WHERE run = $1 RETURNING *) INSERT INTO records TABLE moved '
            'ON CONFLICT DO NOTHING', 'records_' || home
        ) USING name;
        PERFORM set_config('lookahead.is_shelved', 'off', true);
    END IF;
END $$;

-- Whether tables may be emptied and objects deleted. A backup holds this lock, since it needs them as they are.
CREATE FUNCTION may_discard() RETURNS boolean LANGUAGE sql AS $$
    SELECT pg_try_advisory_xact_lock(hashtext('lookahead backup'))
$$;

-- Opens an empty shelf, if the open one has been so for this long and has this many bytes.
CREATE FUNCTION turn_shelves(seconds float8, bytes bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    present shelves;
    following smallint;
BEGIN
    SELECT * INTO present FROM shelves WHERE is_open AND abs(extract(epoch FROM now() - since)) >= seconds FOR UPDATE;
    IF NOT FOUND OR pg_total_relation_size('records' || coalesce('_' || nullif(present.number, 0), '')) < bytes THEN
        RETURN;
    END IF;
    SELECT number INTO following FROM shelves
    WHERE NOT is_open AND pg_relation_size('records_' || nullif(number, 0)) = 0 ORDER BY since, number LIMIT 1;
    IF FOUND THEN
        UPDATE shelves SET is_open = number = following, since = now() WHERE number IN (present.number, following);
    END IF;
END $$;

-- A plan that was made while a shelf was nearly empty reads all of it, and lasts until the table is next analyzed.
-- Only a table that has no children, and has not been analyzed since it was emptied, is never taken for so small.
CREATE FUNCTION renew_plans() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    grown regclass;
BEGIN
    FOR grown IN
        SELECT oid FROM pg_class WHERE oid = ANY ('{records, records_1, records_2, records_3, records_4}'::regclass[])
            AND (reltuples >= 0 OR relhassubclass) AND relpages < 2000 AND pg_relation_size(oid) / 8192 > 4 * relpages + 32
    LOOP
        EXECUTE format('ANALYZE (SKIP_LOCKED) %s (run, kind)', grown);
    END LOOP;
END $$;

-- The first read of a row marks it as committed. If a checkpoint has come since the page last changed, that puts the
-- whole page in the log. This reads the pages that the shelves have gained, so that the marks cost sealing no log.
CREATE FUNCTION mark_new_rows() RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off SET max_parallel_workers_per_gather = 0 AS $$
DECLARE
    grown record;
BEGIN
    FOR grown IN
        SELECT number, marked, bytes / 8192 AS pages FROM shelves, pg_relation_size('records_' || nullif(number, 0)) bytes
        WHERE marked <> bytes / 8192
    LOOP
        -- Small rows also fill gaps in the pages just before. After a long pause, the older pages are left.
        EXECUTE format('SELECT count(*) FROM %I WHERE ctid > $1', 'records_' || grown.number)
        USING format('(%s,0)', greatest(grown.marked - 1024, grown.pages - 32768, 0))::tid;
        UPDATE shelves SET marked = grown.pages WHERE number = grown.number;
    END LOOP;
END $$;

-- Empties a shelf that no run is on. Readers queue behind the lock, so it soon gives up, and is tried again later.
CREATE FUNCTION empty_shelf(target smallint) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '25ms' SET enable_seqscan = off AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM runs WHERE shelf = target AND object IS NULL) AND may_discard() THEN
        EXECUTE format('LOCK %I', 'records_' || target);
        IF NOT EXISTS (SELECT FROM runs WHERE shelf = target AND object IS NULL) THEN
            EXECUTE format('TRUNCATE %I', 'records_' || target);
        END IF;
    END IF;
EXCEPTION WHEN lock_not_available THEN
END $$;

-- As before, but each batch's rows go to its run's shelf.
CREATE OR REPLACE FUNCTION save(
    ids text[], epochs int[], states text[], endings bytea[], doubts text[],
    row_batches int[], kinds smallint[], keys text[], numbers bigint[], datas bytea[],
    forget_batches int[], forget_keys text[], unfenced smallint[], result_kind smallint
) RETURNS boolean[] LANGUAGE plpgsql SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    owned boolean[];
    homes smallint[];  -- The shelf of each batch that is owned.
    target smallint;
    late record;
BEGIN
    PERFORM barrier();
    PERFORM FROM runs WHERE id = ANY (ids) ORDER BY id FOR NO KEY UPDATE;
    SELECT coalesce(array_agg(is_owned ORDER BY place), '{}'), array_agg(CASE WHEN is_owned THEN shelf END ORDER BY place)
    INTO owned, homes FROM unnest(ids, epochs) WITH ORDINALITY b (id, epoch, place) LEFT JOIN LATERAL (
        SELECT epoch = b.epoch AND state IN ('running', 'finished', 'parked') AS is_owned, shelf
        FROM runs WHERE id = b.id OFFSET 0
    ) own ON true;
    FOR i IN 1 .. cardinality(forget_keys) LOOP
        DELETE FROM records
        WHERE owned[forget_batches[i]] AND run = ids[forget_batches[i]] AND kind = result_kind AND key = forget_keys[i];
    END LOOP;
    FOR target IN SELECT DISTINCT home FROM unnest(homes) home WHERE home IS NOT NULL LOOP
        PERFORM shelve(target, ids, homes, row_batches, kinds, keys, numbers, datas);
    END LOOP;
    IF false = ANY (owned) THEN
        FOR late IN
            SELECT b.id, r.kind, r.key, r.number, r.data, coalesce(nullif(abs(b.epoch), 0), runs.epoch) AS epoch
            FROM unnest(row_batches, kinds, keys, numbers, datas) r (place, kind, key, number, data)
            JOIN unnest(ids, epochs, owned) WITH ORDINALITY b (id, epoch, is_owned, place) USING (place)
            JOIN runs USING (id)
            WHERE NOT b.is_owned AND r.kind = ANY (unfenced) AND (b.epoch = 0 OR abs(b.epoch) > runs.base)
            ORDER BY r.kind = 6
        LOOP
            CONTINUE WHEN late.kind = 6 AND NOT EXISTS (
                SELECT FROM (
                    SELECT max(number) AS latest FROM records WHERE run = late.id AND kind = 3 AND key = late.key
                ) intent
                WHERE latest <= late.epoch AND NOT EXISTS (
                    SELECT FROM records WHERE run = late.id AND kind = 7 AND key = late.key AND number = latest
                )
            );
            INSERT INTO records VALUES (late.id, late.kind, late.key, late.number, late.data) ON CONFLICT DO NOTHING;
        END LOOP;
    END IF;
    FOR i IN 1 .. cardinality(ids) LOOP
        IF owned[i] AND states[i] IS NOT NULL THEN
            UPDATE runs SET state = states[i], ending = endings[i], ended = now(), doubt = doubts[i],
                doubt_rows = CASE WHEN doubt = doubts[i] THEN doubt_rows ELSE 0 END
            WHERE id = ids[i] AND state = 'running';
        END IF;
    END LOOP;
    RETURN owned;
END $$;
