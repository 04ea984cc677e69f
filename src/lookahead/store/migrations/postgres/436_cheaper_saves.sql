-- Saves do what they did before, with fewer and simpler plans. See journal/what-a-script-costs-the-primary.md.

-- An assignment needs no plan, as a PERFORM does.
CREATE OR REPLACE FUNCTION barrier() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    unused text;
BEGIN
    IF current_setting('synchronous_standby_names') = '' OR current_setting('max_wal_senders') = '0'
        OR current_setting('fsync') <> 'on' THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'this server does not wait for a replica and its disk';
    END IF;
    unused := set_config('synchronous_commit', 'on', true) || set_config('client_min_messages', 'warning', true)
        || pg_logical_emit_message(true, 'lookahead', ''::text)::text;
END $$;

DO $shelves$
BEGIN
    EXECUTE format($function$
        CREATE OR REPLACE FUNCTION shelve(
            target smallint, ids text[], homes smallint[],
            row_batches int[], kinds smallint[], keys text[], numbers bigint[], datas bytea[]
        ) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE
            unused text;
        BEGIN
            IF target = 0 THEN
                unused := set_config('lookahead.is_shelved', 'on', true);
            END IF;
            CASE target %s END CASE;
            IF target = 0 THEN
                unused := set_config('lookahead.is_shelved', 'off', true);
            END IF;
        END $$
    $function$, (
        SELECT string_agg(format($$
            WHEN %s THEN
                INSERT INTO lookahead.%I SELECT ids[place], kind, key, number, data FROM (
                    SELECT unnest(row_batches), unnest(kinds), unnest(keys), unnest(numbers), unnest(datas)
                ) r (place, kind, key, number, data) WHERE homes[place] = target ON CONFLICT DO NOTHING;
        $$, number, 'records' || coalesce('_' || nullif(number, 0), '')), '') FROM generate_series(0, 4) number
    ));
END $shelves$;

-- The offset of the last piece of each stream of output (kind 4). They only tell followers when to look.
ALTER TABLE sizes ADD last_out bigint, ADD last_err bigint;

-- A plain update logs no lock first. Only a run from before `count_run` can lack its row.
CREATE OR REPLACE FUNCTION count_added() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    its record;
BEGIN
    FOR its IN
        SELECT run, count(*), max(number) FILTER (WHERE kind = 4 AND key = '1') AS new_out,
            max(number) FILTER (WHERE kind = 4 AND key = '2') AS new_err
        FROM added GROUP BY run
    LOOP
        UPDATE lookahead.sizes SET rows = rows + its.count, last_out = greatest(last_out, its.new_out),
            last_err = greatest(last_err, its.new_err)
        WHERE run = its.run;
        IF NOT FOUND THEN
            INSERT INTO lookahead.sizes (run, rows, last_out, last_err) VALUES (its.run, its.count, its.new_out, its.new_err)
            ON CONFLICT (run) DO UPDATE SET rows = sizes.rows + excluded.rows;
        END IF;
    END LOOP;
    RETURN NULL;
END $$;
