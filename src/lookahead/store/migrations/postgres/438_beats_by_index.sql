-- During one long statement, `gateways` keeps every version of its rows and grows to megabytes. It never shrinks, and the
-- cluster beats up to 125 times a second. So beats read it, and the queue, only by their indexes.

-- As before. Every name is `>= ''`.
CREATE OR REPLACE FUNCTION renew(
    me text, number bigint, my_report bytea, keep jsonb, ask jsonb, totals jsonb, wake boolean
) RETURNS SETOF gateways LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    mine gateways;
    shares jsonb := '{}';
    pool text;
    share bigint;
    free bigint;
    locked boolean := false;
BEGIN
    PERFORM barrier();
    INSERT INTO gateways VALUES (me, 'live', 0, 0, '{}', my_report) ON CONFLICT DO NOTHING;
    SELECT * INTO mine FROM gateways WHERE boot = me FOR UPDATE;
    IF mine.beat < number AND mine.state <> 'dead' THEN
        FOR pool IN SELECT jsonb_object_keys(totals) LOOP
            share := least(coalesce((mine.held -> pool)::bigint, 0), (keep -> pool)::bigint);
            -- Look before taking the lock, and again with it. It is held until the commit can be seen.
            WHILE share < (ask -> pool)::bigint LOOP
                SELECT (totals -> pool)::bigint - coalesce(sum((held -> pool)::bigint), 0) INTO free
                FROM gateways WHERE boot >= '' AND boot <> me;
                IF locked OR free <= share THEN
                    share := greatest(share, least(free, (ask -> pool)::bigint));
                    EXIT;
                END IF;
                locked := lock_shares();
                EXIT WHEN NOT locked;
            END LOOP;
            IF wake AND share < (ask -> pool)::bigint THEN
                PERFORM pg_notify('lookahead', 'shares');
            END IF;
            shares := shares || jsonb_build_object(pool, share);
        END LOOP;
        UPDATE gateways SET state = 'live', beat = number, held = shares, report = my_report WHERE boot = me;
    END IF;
    RETURN QUERY SELECT * FROM gateways WHERE boot >= '';
END $$;

-- A plan that was made while the queue was long would read all runs once it is short.
CREATE FUNCTION count_queued(most int) RETURNS bigint LANGUAGE plpgsql STABLE
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
    RETURN (SELECT count(*) FROM (SELECT FROM runs WHERE state = 'queued' LIMIT most) queued);
END $$;
