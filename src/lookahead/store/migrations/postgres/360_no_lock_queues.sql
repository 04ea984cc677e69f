-- Neither a save nor a deposal waits for the lock on a run. See journal/lock-queues.md.

-- The `term` that the run's owner had when it took the run. A deposal raises that gateway's term, and so fences all of
-- its runs at once and for good, with no lock on any. They are queued afterwards.
ALTER TABLE runs ADD owner_term int;

CREATE FUNCTION term_for_claim(owner text) RETURNS int LANGUAGE sql STABLE AS $$
    SELECT term - (state <> 'live')::int FROM lookahead.gateways WHERE boot = owner  -- It may have been deposed just now.
$$;
UPDATE runs SET owner_term = term_for_claim(owners[epoch]) WHERE state = 'running';

CREATE FUNCTION note_term() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.owner_term := lookahead.term_for_claim(NEW.owners[NEW.epoch]);
    RETURN NEW;
END $$;
CREATE TRIGGER term_of_new BEFORE INSERT ON runs FOR EACH ROW
    WHEN (NEW.state = 'running') EXECUTE FUNCTION note_term();
CREATE TRIGGER term_of_claimed BEFORE UPDATE OF state ON runs FOR EACH ROW
    WHEN (NEW.state = 'running' AND OLD.state <> 'running') EXECUTE FUNCTION note_term();

-- Queues the runs whose owner is not live, or has been deposed since it took them. A locked one is left for next time.
CREATE OR REPLACE FUNCTION sweep() RETURNS void LANGUAGE sql AS $$
    LOCK gateways IN ROW SHARE MODE;  -- It holds up nobody. By it, `lookahead chaos` stalls sweeps and not saves.
    WITH lost AS MATERIALIZED (
        SELECT id, epoch FROM runs LEFT JOIN gateways ON boot = owners[epoch] AND gateways.state = 'live'
        WHERE runs.state = 'running' AND owners[epoch] IS NOT NULL AND (boot IS NULL OR term > owner_term)
    )
    UPDATE runs SET state = 'queued' WHERE id = ANY (ARRAY(
        SELECT own.id FROM lost, LATERAL (
            SELECT id FROM runs WHERE id = lost.id AND epoch = lost.epoch AND state = 'running'
            FOR NO KEY UPDATE SKIP LOCKED
        ) own
    ))
$$;

-- As before, but the caller sweeps afterwards, when it holds the gateway's row no more.
CREATE OR REPLACE FUNCTION depose(them text, last_beat bigint, dead boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    -- A client that was paused in the middle of sending a statement can hold locks, and no timeout covers that.
    PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = them AND usename = current_user AND xact_start < now() - interval '2 s'
        AND wait_event_type = 'Client';
    UPDATE gateways SET state = CASE WHEN dead THEN 'dead' ELSE 'deposed' END, term = term + 1
    WHERE boot = them AND (dead AND state <> 'dead' OR state = 'live' AND beat = last_beat);
END $$;

-- The runs that their present epoch may write to. A session's name is its gateway's, whose term is so read only once.
CREATE VIEW writable_runs AS
SELECT id, epoch, shelf FROM runs
WHERE state IN ('finished', 'parked')
    OR state = 'running' AND (owner_term < CASE owners[epoch]
        WHEN current_setting('application_name') THEN (SELECT term FROM gateways WHERE boot = current_setting('application_name'))
        ELSE (SELECT term FROM gateways WHERE boot = owners[epoch])
    END) IS NOT TRUE;

-- Saves many runs' batches. Rows name their batch by position. The lock on a run makes a takeover come wholly before or
-- wholly after. `owned` tells for each batch whether it was written as the owner's. `postponed` has the positions of
-- those that were left as they are, since another transaction has their run. The others were fenced.
--
-- A fenced writer may add rows of the `unfenced` kinds. Its epoch must be of this incarnation, and an outcome must follow
-- the call's latest intent, which has not been taken back. A negative epoch claims no ownership, and 0 stands for the
-- run's present one. Kinds are those of `store.base.Kind`: 3 is an intent, 6 an outcome, and 7 takes an intent back.
DROP FUNCTION save;
CREATE FUNCTION save(
    ids text[], epochs int[], states text[], endings bytea[], doubts text[],
    row_batches int[], kinds smallint[], keys text[], numbers bigint[], datas bytea[],
    forget_batches int[], forget_keys text[], unfenced smallint[], result_kind smallint,
    OUT owned boolean[], OUT postponed int[]
) LANGUAGE plpgsql SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    homes smallint[];  -- The shelf of each batch that is owned.
    unused text;  -- An assignment needs no plan, as a PERFORM does.
    latecomers int[] := '{}';  -- The fenced batches that have rows to add, and the lock on their run.
    late record;
BEGIN
    unused := barrier();
    postponed := '{}';
    owned := '{}';
    homes := ARRAY(
        SELECT (SELECT shelf FROM writable_runs WHERE id = b.id AND epoch = b.epoch FOR NO KEY UPDATE SKIP LOCKED)
        FROM (SELECT unnest(ids), unnest(epochs)) b (id, epoch)
    );
    FOR i IN 1 .. cardinality(ids) LOOP
        owned[i] := homes[i] IS NOT NULL;
        CONTINUE WHEN owned[i];
        IF EXISTS (SELECT FROM writable_runs WHERE id = ids[i] AND epoch = epochs[i]) THEN
            postponed := postponed || i;
        ELSIF EXISTS (SELECT FROM unnest(row_batches, kinds) r (place, kind) WHERE place = i AND kind = ANY (unfenced)) THEN
            PERFORM FROM runs WHERE id = ids[i] FOR NO KEY UPDATE SKIP LOCKED;
            IF FOUND THEN
                latecomers := latecomers || i;
            ELSIF EXISTS (SELECT FROM runs WHERE id = ids[i]) THEN
                postponed := postponed || i;
            END IF;
        END IF;
    END LOOP;
    IF cardinality(postponed) > 0 THEN  -- A lock may have been freed meanwhile, but a run's batches stay together.
        FOR i IN 1 .. cardinality(ids) LOOP
            IF i <> ALL (postponed) AND ids[i] IN (SELECT ids[place] FROM unnest(postponed) place) THEN
                postponed := postponed || i;
                latecomers := array_remove(latecomers, i);
                owned[i] := false;
                homes[i] := NULL;
            END IF;
        END LOOP;
    END IF;
    FOR i IN 1 .. cardinality(forget_keys) LOOP
        DELETE FROM records
        WHERE owned[forget_batches[i]] AND run = ids[forget_batches[i]] AND kind = result_kind AND key = forget_keys[i];
    END LOOP;
    FOR target IN 0 .. 4 LOOP
        IF target = ANY (homes) THEN
            unused := shelve(target::smallint, ids, homes, row_batches, kinds, keys, numbers, datas);
        END IF;
    END LOOP;
    IF cardinality(latecomers) > 0 THEN
        FOR late IN
            SELECT b.id, r.kind, r.key, r.number, r.data, coalesce(nullif(abs(b.epoch), 0), runs.epoch) AS epoch
            FROM unnest(row_batches, kinds, keys, numbers, datas) r (place, kind, key, number, data)
            JOIN unnest(ids, epochs) WITH ORDINALITY b (id, epoch, place) USING (place)
            JOIN runs USING (id)
            WHERE place = ANY (latecomers) AND r.kind = ANY (unfenced) AND (b.epoch = 0 OR abs(b.epoch) > runs.base)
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
END $$;
