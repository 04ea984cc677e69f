-- Gives a batch's run that has passed a limit a job with a higher one, and has its row wait for its turn.
CREATE FUNCTION raise_limits(its_id text, old_job bytea, new_job bytea) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off AS $$
DECLARE
    own runs;
BEGIN
    PERFORM barrier();
    PERFORM FROM batches WHERE name = (SELECT batch FROM runs WHERE id = its_id) AND state <> 'deleting'
    FOR NO KEY UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    UPDATE runs SET job = new_job, state = 'cancelled', ending = NULL, ended = now()
    WHERE id = its_id AND state = 'finished' AND job = old_job AND batch IS NOT NULL RETURNING * INTO own;
    UPDATE batch_rows SET state = 'waiting' WHERE batch = own.batch AND number = own.batch_row AND run = its_id;
    UPDATE batches SET state = 'running', ended = NULL, turn = turn + 1
    WHERE name = own.batch AND state IN ('running', 'finished');
END $$;
