-- Makes a retry with the beginning of its record, unless its id is taken or the earlier run has changed since it was
-- read. The retry takes the earlier run's place in its batch, and `warning` is a row of the earlier run's trail.
-- Returns the new run's base, if it has made one.
CREATE FUNCTION retry_run(
    earlier_id text, earlier_turn text, earlier_epoch int, new_id text, new_ticket bytea, new_state text,
    new_title bytea, new_job bytea, new_env bytea, new_bundle text, new_program text, new_words text[],
    kinds smallint[], keys text[], numbers bigint[], datas bytea[], warning_place bigint, warning bytea
) RETURNS SETOF int LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    earlier runs;
    made runs;
BEGIN
    PERFORM barrier();
    SELECT * INTO earlier FROM runs WHERE id = earlier_id AND encode(coalesce(opening, ticket), 'hex') = earlier_turn
        AND epoch = earlier_epoch AND state NOT IN ('queued', 'running') FOR NO KEY UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    INSERT INTO runs (
        id, ticket, title, job, env, bundle, submitter, priority, program, state, base, epoch, owners, ended,
        batch, batch_row, callback
    )
    SELECT new_id, new_ticket, new_title, new_job, new_env, new_bundle, earlier.submitter, earlier.priority,
        new_program, new_state, base, base, array_fill(''::text, ARRAY[sign(base)::int], ARRAY[base]),
        CASE WHEN new_state = 'cancelled' THEN now() END, earlier.batch, earlier.batch_row, earlier.callback
    FROM base_of(new_id) base ON CONFLICT (id) DO NOTHING RETURNING * INTO made;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    INSERT INTO words VALUES (new_id, array_to_tsvector(new_words));
    INSERT INTO records SELECT new_id, r.* FROM unnest(kinds, keys, numbers, datas) r;
    INSERT INTO records SELECT earlier_id, 1, '', warning_place, warning WHERE warning IS NOT NULL
    ON CONFLICT DO NOTHING;
    UPDATE batch_rows SET run = new_id, state = made.state
    WHERE batch = earlier.batch AND number = earlier.batch_row AND run = earlier_id;
    UPDATE runs SET batch = NULL, batch_row = NULL WHERE id = earlier_id;
    UPDATE runs SET state = 'cancelled', ending = NULL, ended = now() WHERE id = earlier_id AND state = 'parked';
    RETURN NEXT made.base;
END $$;
