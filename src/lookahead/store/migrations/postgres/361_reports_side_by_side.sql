-- Reports of usage take no lock that all gateways share. Each takes its rows in one order, and the sums that other
-- gateways add to come last. See journal/lock-queues.md.

-- Most tries are listed here for a moment, and as JSON a row would take 200 bytes more of the log.
ALTER TABLE open_tries
    ADD team text COLLATE "C", ADD day date, ADD script text COLLATE "C", ADD model text COLLATE "C",
    ADD calls bigint, ADD tokens bigint, ADD output_tokens bigint, ADD early_tokens bigint, ADD unpriced_tokens bigint,
    ADD cost float8, ADD estimated_tokens bigint;
UPDATE open_tries SET
    (team, day, script, model, calls, tokens, output_tokens, early_tokens, unpriced_tokens, cost, estimated_tokens)
    = (SELECT * FROM jsonb_populate_record(NULL::usage, charge));
ALTER TABLE open_tries DROP charge;

-- As before, but two gateways that charge for one try meet at its row. One may still list a try as open while the other
-- charges it, so a try in both tables counts as charged.
CREATE OR REPLACE FUNCTION news_in(used jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    line jsonb;
    earlier jsonb;
    news jsonb[] := ARRAY(SELECT one FROM jsonb_array_elements(used) one WHERE NOT one ?| '{open,ended,try}');
BEGIN
    INSERT INTO open_tries
    SELECT one ->> 'open', boot, team, (now() AT TIME ZONE 'UTC')::date, script, model,
        calls, tokens, output_tokens, early_tokens, unpriced_tokens, cost, estimated_tokens
    FROM jsonb_array_elements(used) one, jsonb_populate_record(NULL::open_tries, one)
    WHERE one ? 'open' AND (SELECT true FROM charged_tries WHERE name = one ->> 'open') IS NULL
    ORDER BY 1 ON CONFLICT DO NOTHING;
    DELETE FROM open_tries WHERE name = ANY (ARRAY(
        SELECT coalesce(one ->> 'try', one ->> 'ended') FROM jsonb_array_elements(used) one WHERE one ?| '{try,ended}'
    ));
    FOR line IN
        SELECT one FROM jsonb_array_elements(used) WITH ORDINALITY lines (one, place) WHERE one ? 'try'
        ORDER BY one ->> 'try' COLLATE "C", place
    LOOP
        IF line ? 'is_last' THEN  -- No other gateway knows its name.
            DELETE FROM charged_tries WHERE name = line ->> 'try' RETURNING charge INTO earlier;
        ELSE
            earlier := NULL;
            INSERT INTO charged_tries VALUES (line ->> 'try', line, now()) ON CONFLICT DO NOTHING;
            IF NOT FOUND THEN
                SELECT charge INTO earlier FROM charged_tries WHERE name = line ->> 'try' FOR UPDATE;
            END IF;
        END IF;
        IF earlier IS NOT NULL THEN
            CONTINUE WHEN (earlier -> 'is_whole')::bool OR NOT (line -> 'is_whole')::bool;
            news := news || (earlier || (
                SELECT jsonb_object_agg(key, -value::numeric) FROM jsonb_each(earlier) WHERE jsonb_typeof(value) = 'number'
            ));
            IF NOT line ? 'is_last' THEN
                UPDATE charged_tries SET charge = line WHERE name = line ->> 'try';
            END IF;
        END IF;
        news := news || line;
    END LOOP;
    WITH forgotten AS (
        DELETE FROM charged_tries WHERE name = ANY (ARRAY(
            SELECT name FROM charged_tries WHERE made < now() - interval '1 day' FOR UPDATE SKIP LOCKED
        )) RETURNING name
    ) DELETE FROM open_tries WHERE name = ANY (ARRAY(TABLE forgotten));
    RETURN (SELECT coalesce(jsonb_agg(one), '[]') FROM unnest(news) one WHERE (one -> 'tokens')::numeric <> 0);
END $$;

-- As before, but only reports that bid for one team's budget take turns, and only for their last statement.
CREATE OR REPLACE FUNCTION report_usage(me text, its_number bigint, used jsonb, bids jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO usage_reports AS last VALUES (me, its_number, now())
    ON CONFLICT (boot) DO UPDATE SET number = its_number, made = now() WHERE last.number < its_number;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    DELETE FROM grants WHERE boot = me;
    DELETE FROM grants WHERE (team, boot) IN (
        SELECT team, boot FROM grants WHERE renewed < now() - interval '32 days' FOR UPDATE SKIP LOCKED
    );
    DELETE FROM usage_reports WHERE boot IN (
        SELECT boot FROM usage_reports WHERE made < now() - interval '32 days' FOR UPDATE SKIP LOCKED
    );
    used := news_in(used);

    INSERT INTO usage AS so_far
    SELECT team, (now() AT TIME ZONE 'UTC')::date, script, model, sum(calls), sum(tokens), sum(output_tokens),
        sum(early_tokens), sum(unpriced_tokens), sum(cost), coalesce(sum(estimated_tokens), 0)
    FROM jsonb_populate_recordset(NULL::usage, used) GROUP BY team, script, model ORDER BY team, script, model
    ON CONFLICT (team, day, script, model) DO UPDATE SET
        calls = so_far.calls + excluded.calls, tokens = so_far.tokens + excluded.tokens,
        output_tokens = so_far.output_tokens + excluded.output_tokens,
        early_tokens = so_far.early_tokens + excluded.early_tokens,
        unpriced_tokens = so_far.unpriced_tokens + excluded.unpriced_tokens, cost = so_far.cost + excluded.cost,
        estimated_tokens = so_far.estimated_tokens + excluded.estimated_tokens;

    INSERT INTO spending AS so_far
    SELECT team, period, date_trunc(period, now(), 'UTC'), sum(tokens), sum(charged)
    FROM jsonb_to_recordset(used) line (team text, tokens bigint, charged float8),
        unnest('{hour,day,week,month}'::text[]) period
    WHERE team <> '' GROUP BY team, period ORDER BY team, period
    ON CONFLICT (team, period) DO UPDATE SET start = greatest(so_far.start, excluded.start),
        tokens = excluded.tokens + so_far.tokens * (so_far.start >= excluded.start)::int,
        money = excluded.money + so_far.money * (so_far.start >= excluded.start)::int;

    IF bids <> '[]' THEN
        PERFORM pg_advisory_xact_lock('grants'::regclass::int, budget)
        FROM (SELECT hashtext(bid ->> 'team') AS budget FROM jsonb_array_elements(bids) bid ORDER BY 1 OFFSET 0) budgets;
        INSERT INTO grants
        SELECT team, me, unit, greatest(keep, least(ask, (budget ->> 'amount')::float8 - spent - granted)), now()
        FROM jsonb_to_recordset(bids) bid (team text COLLATE "C", unit text, keep float8, ask float8)
        JOIN balances USING (team) WHERE unit = budget ->> 'unit';
    END IF;
END $$;
