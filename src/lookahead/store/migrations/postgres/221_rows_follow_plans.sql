-- As before, but a row's run that was cancelled in the queue gets the batch's present code.
CREATE OR REPLACE FUNCTION start_rows(
    its_ticket bytea, its_name text, its_priority int, its_program text,
    numbers int[], ids text[], titles bytea[], jobs bytea[], envs bytea[], texts text[]
) RETURNS TABLE (run_id text, run_base int) LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    own batches;
    room int;
    earlier text;
    made text;
BEGIN
    PERFORM barrier();
    SELECT * INTO own FROM batches WHERE name = its_name AND ticket = its_ticket FOR NO KEY UPDATE;
    IF own.state = 'running' AND own.max_live IS NOT NULL THEN
        SELECT own.max_live - count(*) INTO room FROM batch_rows
        WHERE batch = its_name AND state IN ('queued', 'running');
    END IF;
    FOR i IN 1 .. cardinality(numbers) LOOP
        EXIT WHEN own.state IS DISTINCT FROM 'running' OR room <= 0;
        SELECT run INTO earlier FROM batch_rows
        WHERE batch = its_name AND number = numbers[i] AND state = 'waiting' FOR NO KEY UPDATE;
        CONTINUE WHEN NOT FOUND;
        room := room - 1;
        IF earlier IS NOT NULL THEN
            UPDATE runs SET title = titles[i], job = jobs[i], env = envs[i], bundle = own.bundle, program = its_program
            WHERE id = earlier AND id = ids[i] AND epoch = base AND state = 'cancelled';
            IF FOUND THEN
                UPDATE words SET words = array_to_tsvector(string_to_array(texts[i], ' ')) WHERE run = earlier;
            END IF;
            UPDATE runs SET state = 'queued', admitted = false, crashes = NULL, ending = NULL, ended = NULL,
                opening = uuid_send(gen_random_uuid()), opened = now()
            WHERE id = earlier AND state IN ('cancelled', 'failed');
            CONTINUE;
        END IF;
        INSERT INTO runs (
            id, ticket, title, job, env, bundle, submitter, priority, program, state, base, epoch, owners,
            submitted, batch, batch_row
        )
        SELECT ids[i], uuid_send(gen_random_uuid()), titles[i], jobs[i], envs[i], own.bundle, own.submitter,
            its_priority, its_program, 'queued', base, base, array_fill(''::text, ARRAY[sign(base)::int], ARRAY[base]),
            clock_timestamp(), its_name, numbers[i]
        FROM base_of(ids[i]) base ON CONFLICT (id) DO NOTHING RETURNING state INTO made;
        IF FOUND THEN
            INSERT INTO words VALUES (ids[i], array_to_tsvector(string_to_array(texts[i], ' ')));
        END IF;
        UPDATE batch_rows SET state = coalesce(made, 'failed'), run = CASE WHEN made IS NOT NULL THEN ids[i] END
        WHERE batch = its_name AND number = numbers[i];
    END LOOP;
    RETURN QUERY SELECT id::text COLLATE "default", base FROM runs WHERE id = ANY (ids) AND batch = its_name;
END $$;

-- A batch that has ended ends again after one of its rows goes on, as when that is settled.
CREATE FUNCTION report_again() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lookahead.batches_going_on VALUES (NEW.batch);
    RETURN NULL;
END $$;
-- A table of its own, since a change to a run may not wait for its batch: others lock the two the other way round.
CREATE TABLE batches_going_on (name text COLLATE "C" NOT NULL, id uuid PRIMARY KEY DEFAULT gen_random_uuid())
    WITH (vacuum_truncate = off);
CREATE TRIGGER report_again AFTER UPDATE ON batch_rows FOR EACH ROW
    WHEN (NEW.state = 'queued' AND OLD.state NOT IN ('waiting', 'queued', 'running')) EXECUTE FUNCTION report_again();
