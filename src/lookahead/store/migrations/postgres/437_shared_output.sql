-- For the clients that follow runs which another gateway hosts: see `gateway.front.follow`. Kind 4 is output.

-- The rows of output on each shelf. With `shelf` given, only that one's index is read.
CREATE VIEW shelved_output AS
SELECT * FROM (
    SELECT 0, * FROM ONLY records UNION ALL SELECT 1, * FROM records_1 UNION ALL SELECT 2, * FROM records_2
    UNION ALL SELECT 3, * FROM records_3 UNION ALL SELECT 4, * FROM records_4
) shelved (shelf) WHERE kind = 4;

-- Each of these runs' state and epoch, where its last pieces of output begin, and its base.
CREATE FUNCTION glance(names text[])
RETURNS TABLE (name text, its_state text, its_epoch int, its_last_out bigint, its_last_err bigint, its_base int)
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY SELECT id, state, epoch, last_out, last_err, base
    FROM runs LEFT JOIN LATERAL (SELECT last_out, last_err FROM sizes WHERE run = id OFFSET 0) size ON true
    WHERE id = ANY (names);
END $$;

-- For each run, by its place, up to 64 pieces of each stream from these offsets on, and about 2 MiB in all.
CREATE FUNCTION more_output(names text[], bases int[], outs bigint[], errs bigint[])
RETURNS TABLE (its_place bigint, its_stream int, its_offset bigint, its_data bytea)
LANGUAGE plpgsql SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY SELECT place, stream, number, data FROM (
        SELECT place, stream, number, data, sum(length(data)) OVER (ROWS UNBOUNDED PRECEDING) - length(data) AS before
        FROM unnest(names, bases, outs, errs) WITH ORDINALITY r (name, its_base, from_out, from_err, place),
            LATERAL (SELECT shelf AS home FROM runs WHERE id = name AND base = its_base OFFSET 0) own,
            LATERAL (VALUES (1, from_out), (2, from_err)) s (stream, start),
            LATERAL (
                SELECT number, data FROM shelved_output
                WHERE shelf = home AND run = name AND key = stream::text AND number >= start ORDER BY number LIMIT 64
            ) page
    ) pieces WHERE before < 2 << 20 ORDER BY place, stream, number;
    PERFORM barrier();
END $$;
