-- Lets the store tell a late write or request from a current one.

-- Epochs never start again under an id. Those up to `base` belonged to deleted runs, so `base` names an incarnation.
-- `opening` is the ticket of the request that last resumed or settled the run, and `opened` its time.
ALTER TABLE runs ADD base int NOT NULL DEFAULT 0, ADD opening bytea, ADD opened timestamptz;

CREATE TABLE deleted (
    id text COLLATE "C" PRIMARY KEY,
    base int NOT NULL,  -- For the next run with this id.
    at timestamptz NOT NULL DEFAULT now()
) WITH (vacuum_truncate = off);
CREATE INDEX ON deleted (at);

CREATE FUNCTION note_deletion() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lookahead.deleted VALUES (OLD.id, OLD.epoch + 1)
    ON CONFLICT (id) DO UPDATE SET base = greatest(deleted.base, excluded.base), at = now();
    RETURN OLD;
END $$;
CREATE TRIGGER note_deletion AFTER DELETE ON runs FOR EACH ROW EXECUTE FUNCTION note_deletion();

-- The base of the run with this id, or else of the next. The lock waits for a delete that is under way.
CREATE FUNCTION base_of(run text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    present int;
BEGIN
    SELECT base INTO present FROM runs WHERE id = run FOR KEY SHARE;
    RETURN coalesce(present, (SELECT base FROM deleted WHERE id = run), 0);
END $$;

-- As before, but a writer that does not own the run has to name what it writes about. Its epoch must be of this
-- incarnation, and an outcome must follow the call's latest intent, which has not been taken back. A negative epoch
-- claims no ownership. Nodes of protocol 2 send 0, which stands for the run's present epoch.
-- Kinds are those of `store.base.Kind`: 3 is an intent, 6 an outcome, and 7 takes an intent back.
CREATE OR REPLACE FUNCTION save(
    ids text[], epochs int[], states text[], endings bytea[], doubts text[],
    row_batches int[], kinds smallint[], keys text[], numbers bigint[], datas bytea[],
    forget_batches int[], forget_keys text[], unfenced smallint[], result_kind smallint
) RETURNS boolean[] LANGUAGE plpgsql SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    owned boolean[];
    late record;
BEGIN
    PERFORM barrier();
    PERFORM FROM runs WHERE id = ANY (ids) ORDER BY id FOR NO KEY UPDATE;
    owned := ARRAY(
        SELECT (SELECT epoch = b.epoch AND state IN ('running', 'finished', 'parked') FROM runs WHERE id = b.id)
        FROM unnest(ids, epochs) WITH ORDINALITY b (id, epoch, place) ORDER BY place
    );
    FOR i IN 1 .. cardinality(forget_keys) LOOP
        DELETE FROM records
        WHERE owned[forget_batches[i]] AND run = ids[forget_batches[i]] AND kind = result_kind AND key = forget_keys[i];
    END LOOP;
    INSERT INTO records
    SELECT b.id, r.kind, r.key, r.number, r.data
    FROM unnest(row_batches, kinds, keys, numbers, datas) r (place, kind, key, number, data)
    JOIN unnest(ids, owned) WITH ORDINALITY b (id, is_owned, place) USING (place)
    WHERE b.is_owned
    ON CONFLICT DO NOTHING;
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
