-- Batches: `store.cluster_batches` describes their life.
CREATE TABLE batches (
    name text COLLATE "C" PRIMARY KEY,
    ticket bytea NOT NULL,  -- Differs between batches that have had one name.
    turn int NOT NULL DEFAULT 0,  -- Rises with each resume.
    plan bytea NOT NULL,  -- Encrypted: the job that its rows fill in, their digest, and the environment.
    bundle text NOT NULL REFERENCES bundles,
    submitter text COLLATE "C" NOT NULL,
    state text NOT NULL,
    reason text NOT NULL DEFAULT '',
    size int NOT NULL,
    loaded int NOT NULL DEFAULT 0,
    max_live int,
    max_failures int,
    forgiven int NOT NULL DEFAULT 0,  -- The failures that it had when it was last resumed.
    submitted timestamptz NOT NULL DEFAULT now(),
    ended timestamptz
) WITH (vacuum_truncate = off);
CREATE INDEX ON batches (state);
CREATE INDEX ON batches (submitted);
CREATE INDEX ON batches (bundle);

CREATE TABLE batch_rows (
    batch text COLLATE "C" REFERENCES batches ON DELETE CASCADE,
    number int,
    state text COLLATE "C" NOT NULL DEFAULT 'waiting',
    run text COLLATE "C",  -- The row's present run, once it has one.
    data bytea NOT NULL,  -- Encrypted. It is emptied when that run is deleted.
    PRIMARY KEY (batch, number)
) WITH (vacuum_truncate = off, autovacuum_vacuum_scale_factor = 0.02);
CREATE INDEX ON batch_rows (state, batch, number);

ALTER TABLE runs ADD batch text COLLATE "C", ADD batch_row int;
CREATE INDEX ON runs (ended) WHERE state = 'finished' AND batch IS NULL;

-- A row follows its run. Only a gateway can read an ending, so it says later what kind of end it was.
CREATE FUNCTION follow_run() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    IF TG_OP = 'DELETE' THEN
        UPDATE lookahead.batch_rows SET state = 'deleted', data = ''
        WHERE batch = OLD.batch AND number = OLD.batch_row AND run = OLD.id;
    ELSE
        UPDATE lookahead.batch_rows
        SET state = CASE WHEN NEW.state IN ('finished', 'failed') THEN 'ended' ELSE NEW.state END
        WHERE batch = NEW.batch AND number = NEW.batch_row AND run = NEW.id;
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER follow_state AFTER UPDATE ON runs FOR EACH ROW
    WHEN (NEW.batch IS NOT NULL AND OLD.state <> NEW.state) EXECUTE FUNCTION follow_run();
CREATE TRIGGER follow_deletion AFTER DELETE ON runs FOR EACH ROW
    WHEN (OLD.batch IS NOT NULL) EXECUTE FUNCTION follow_run();

-- Queues a run for each of these rows that is still waiting, as far as the batch's limit allows.
-- The lock on the batch makes a stop, or another gateway's call, come wholly before or wholly after.
CREATE FUNCTION start_rows(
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

-- Lets a batch start no more runs, and cancels those that have not begun, or with 'cancelled' all that have not ended.
CREATE FUNCTION stop_batch(its_ticket bytea, its_name text, its_turn int, new_state text, why text)
RETURNS SETOF text LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    PERFORM barrier();
    UPDATE batches SET state = new_state, reason = why, ended = coalesce(ended, now())
    WHERE name = its_name AND ticket = its_ticket AND turn = its_turn
        AND (state = 'running' OR new_state = 'cancelled' AND state NOT IN ('incomplete', 'deleting'));
    IF FOUND THEN
        RETURN QUERY WITH cancelled AS (
            UPDATE runs SET state = 'cancelled', ending = NULL, ended = now() WHERE id = ANY (ARRAY(
                SELECT id FROM runs WHERE id = ANY (ARRAY(
                    SELECT run FROM batch_rows WHERE batch = its_name AND state IN ('queued', 'running', 'parked')
                )) AND state IN ('queued', 'running', 'parked')
                    AND (new_state = 'cancelled' OR state = 'queued' AND NOT admitted)
                ORDER BY id FOR NO KEY UPDATE
            )) RETURNING id
        ) SELECT id FROM cancelled;
        PERFORM pg_notify('lookahead', 'runs');
    END IF;
END $$;

-- As `is_whole`, for a batch's rows.
CREATE FUNCTION has_rows(its_name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF (SELECT loaded FROM lookahead.batches WHERE name = its_name)
        > (SELECT count(data) FROM lookahead.batch_rows WHERE batch = its_name) THEN
        RAISE data_corrupted USING MESSAGE = format('this server''s disk has lost rows of batch %s', its_name);
    END IF;
    RETURN true;
END $$;
