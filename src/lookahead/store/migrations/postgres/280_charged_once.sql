-- A try that a runner sends outlives its gateway, so several gateways may charge for it: see `gateway.purse`.
CREATE TABLE charged_tries (
    name text COLLATE "C" PRIMARY KEY,
    charge jsonb NOT NULL,  -- The line of a report at which it stands in `usage`.
    made timestamptz NOT NULL
);
CREATE INDEX ON charged_tries (made);

ALTER TABLE usage ADD estimated_tokens bigint NOT NULL DEFAULT 0;

-- Returns what a report's lines add to the usage. Of those that name one try, the first counts, unless a later one has
-- seen the answer's end and the first has not. The first is then taken back.
CREATE FUNCTION news_in(used jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    line jsonb;
    earlier jsonb;
    news jsonb[] := '{}';
BEGIN
    FOR line IN SELECT * FROM jsonb_array_elements(used) LOOP
        IF line ? 'try' THEN
            SELECT charge INTO earlier FROM charged_tries WHERE name = line ->> 'try';
            IF FOUND THEN
                CONTINUE WHEN (earlier -> 'is_whole')::bool OR NOT (line -> 'is_whole')::bool;
                news := news || (earlier || (
                    SELECT jsonb_object_agg(key, -value::numeric) FROM jsonb_each(earlier)
                    WHERE jsonb_typeof(value) = 'number'
                ));
            END IF;
            INSERT INTO charged_tries VALUES (line ->> 'try', line, now()) ON CONFLICT (name) DO UPDATE SET charge = line;
        END IF;
        news := news || line;
    END LOOP;
    DELETE FROM charged_tries WHERE made < now() - interval '1 day';
    RETURN (SELECT coalesce(jsonb_agg(one), '[]') FROM unnest(news) one WHERE (one -> 'tokens')::numeric <> 0);
END $$;

-- Adds a gateway's usage, and replaces its grants. Each grant is at least its `keep`, and at most its `ask`.
CREATE OR REPLACE FUNCTION report_usage(me text, its_number bigint, used jsonb, bids jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM barrier();
    PERFORM pg_advisory_xact_lock('usage_reports'::regclass::int, 0);
    INSERT INTO usage_reports AS last VALUES (me, its_number, now())
    ON CONFLICT (boot) DO UPDATE SET number = its_number, made = now() WHERE last.number < its_number;
    IF NOT FOUND THEN
        RETURN;
    END IF;

    used := news_in(used);
    INSERT INTO usage AS so_far
    SELECT team, (now() AT TIME ZONE 'UTC')::date, script, model, sum(calls), sum(tokens), sum(output_tokens),
        sum(early_tokens), sum(unpriced_tokens), sum(cost), coalesce(sum(estimated_tokens), 0)
    FROM jsonb_populate_recordset(NULL::usage, used) GROUP BY team, script, model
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
    WHERE team <> '' GROUP BY team, period
    ON CONFLICT (team, period) DO UPDATE SET start = greatest(so_far.start, excluded.start),
        tokens = excluded.tokens + so_far.tokens * (so_far.start >= excluded.start)::int,
        money = excluded.money + so_far.money * (so_far.start >= excluded.start)::int;

    DELETE FROM grants WHERE boot = me OR renewed < now() - interval '32 days';
    DELETE FROM usage_reports WHERE made < now() - interval '32 days';
    INSERT INTO grants
    SELECT team, me, unit, greatest(keep, least(ask, (budget ->> 'amount')::float8 - spent - granted)), now()
    FROM jsonb_to_recordset(bids) bid (team text COLLATE "C", unit text, keep float8, ask float8)
    JOIN balances USING (team) WHERE unit = budget ->> 'unit';
END $$;
