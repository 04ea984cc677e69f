-- Usage and budgets: `gateway.runs.accounts` says how they work.

CREATE TABLE usage (
    team text COLLATE "C",
    day date,  -- In UTC.
    script text COLLATE "C",
    model text COLLATE "C",
    calls bigint NOT NULL,
    tokens bigint NOT NULL,
    output_tokens bigint NOT NULL,
    early_tokens bigint NOT NULL,  -- In calls that were sent as guesses, used or not.
    unpriced_tokens bigint NOT NULL,
    cost float8 NOT NULL,
    PRIMARY KEY (team, day, script, model)
) WITH (fillfactor = 50, vacuum_truncate = off);

-- What each team has spent in the latest hour, day, week and month, so that a new budget counts its whole period.
CREATE TABLE spending (
    team text COLLATE "C",
    period text,
    start timestamptz NOT NULL,
    tokens float8 NOT NULL,
    money float8 NOT NULL,
    PRIMARY KEY (team, period)
) WITH (fillfactor = 30, vacuum_truncate = off);

-- What one life of a gateway may spend of a budget, beyond what it has reported.
CREATE TABLE grants (
    team text COLLATE "C",
    boot text COLLATE "C",
    unit text NOT NULL,
    amount float8 NOT NULL,
    renewed timestamptz NOT NULL,
    PRIMARY KEY (team, boot)
) WITH (fillfactor = 30, vacuum_truncate = off);

-- The number of each gateway's last report, so that one which arrives twice counts once.
CREATE TABLE usage_reports (
    boot text COLLATE "C" PRIMARY KEY,
    number bigint NOT NULL,
    made timestamptz NOT NULL
) WITH (fillfactor = 30, vacuum_truncate = off);

-- `lost` is the part of `granted` that silent gateways hold. It may have been spent, so it counts until the period ends.
CREATE VIEW balances AS
SELECT name AS team, weight, max_priority, budget, spent, granted, lost,
    extract(epoch FROM (began AT TIME ZONE 'UTC') + ('1 ' || (budget ->> 'period'))::interval)::float8 AS ends
FROM teams, date_trunc(budget ->> 'period', now(), 'UTC') began, LATERAL (
    SELECT coalesce(sum(CASE budget ->> 'unit' WHEN 'tokens' THEN tokens ELSE money END), 0) AS spent
    FROM spending WHERE team = name AND period = budget ->> 'period' AND start >= began
) reported, LATERAL (
    SELECT coalesce(sum(amount), 0) AS granted,
        coalesce(sum(amount) FILTER (WHERE renewed < now() - interval '30 seconds'), 0) AS lost
    FROM grants WHERE team = name AND unit = budget ->> 'unit'
        AND renewed >= least(began, now() - interval '30 seconds')
) unreported;

-- Adds a gateway's usage, and replaces its grants. Each grant is at least its `keep`, and at most its `ask`.
CREATE FUNCTION report_usage(me text, its_number bigint, used jsonb, bids jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM barrier();
    PERFORM pg_advisory_xact_lock('usage_reports'::regclass::int, 0);
    INSERT INTO usage_reports AS last VALUES (me, its_number, now())
    ON CONFLICT (boot) DO UPDATE SET number = its_number, made = now() WHERE last.number < its_number;
    IF NOT FOUND THEN
        RETURN;
    END IF;

    INSERT INTO usage AS so_far
    SELECT team, (now() AT TIME ZONE 'UTC')::date, script, model, sum(calls), sum(tokens), sum(output_tokens),
        sum(early_tokens), sum(unpriced_tokens), sum(cost)
    FROM jsonb_populate_recordset(NULL::usage, used) GROUP BY team, script, model
    ON CONFLICT (team, day, script, model) DO UPDATE SET
        calls = so_far.calls + excluded.calls, tokens = so_far.tokens + excluded.tokens,
        output_tokens = so_far.output_tokens + excluded.output_tokens,
        early_tokens = so_far.early_tokens + excluded.early_tokens,
        unpriced_tokens = so_far.unpriced_tokens + excluded.unpriced_tokens, cost = so_far.cost + excluded.cost;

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
