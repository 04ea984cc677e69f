-- A sum of usage or spending is kept in stripes, which its readers add up. A report writes to the first stripe that no
-- other report holds, so none waits for another's rows. See journal/lock-queues.md.
ALTER TABLE usage ADD stripe int NOT NULL DEFAULT 0,
    DROP CONSTRAINT usage_pkey, ADD PRIMARY KEY (team, day, script, model, stripe);
ALTER TABLE spending ADD stripe int NOT NULL DEFAULT 0,
    DROP CONSTRAINT spending_pkey, ADD PRIMARY KEY (team, period, stripe);

CREATE OR REPLACE FUNCTION spared() RETURNS TABLE (home text, columns text[]) LANGUAGE sql IMMUTABLE AS $$
    VALUES ('teams', '{name}'::text[]), ('tokens', '{id}'), ('team_keys', '{team,name}'), ('batches', '{name}'),
        ('forgotten', '{id}'), ('callbacks', '{id}'), ('quotas', '{revision}'), ('sign_outs', '{session}'),
        ('usage', '{team,day,script,model,stripe}'), ('spending', '{team,period,stripe}')
$$;

-- The spares are changed where they are, and not made anew, so that a row which is already lost can still be put back.
DO $$
DECLARE
    it record;
BEGIN
    FOR it IN SELECT * FROM spared() WHERE home IN ('usage', 'spending') LOOP
        EXECUTE format(
            'DROP TRIGGER keep_spare ON %1$I; CREATE TRIGGER keep_spare AFTER INSERT OR UPDATE OR DELETE ON %1$I '
            'FOR EACH ROW EXECUTE FUNCTION keep_spare(%2$L)', it.home, it.columns
        );
        UPDATE spare_rows SET content = content || '{"stripe": 0}', key = spare_key(content || '{"stripe": 0}', it.columns)
        WHERE home = it.home;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION report_usage(me text, its_number bigint, used jsonb, bids jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    mine int := 0;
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
    WHILE used <> '[]' AND NOT pg_try_advisory_xact_lock('usage'::regclass::int, mine) LOOP
        mine := mine + 1;
    END LOOP;

    INSERT INTO usage AS so_far
    SELECT team, (now() AT TIME ZONE 'UTC')::date, script, model, sum(calls), sum(tokens), sum(output_tokens),
        sum(early_tokens), sum(unpriced_tokens), sum(cost), coalesce(sum(estimated_tokens), 0), mine
    FROM jsonb_populate_recordset(NULL::usage, used) GROUP BY team, script, model
    ON CONFLICT (team, day, script, model, stripe) DO UPDATE SET
        calls = so_far.calls + excluded.calls, tokens = so_far.tokens + excluded.tokens,
        output_tokens = so_far.output_tokens + excluded.output_tokens,
        early_tokens = so_far.early_tokens + excluded.early_tokens,
        unpriced_tokens = so_far.unpriced_tokens + excluded.unpriced_tokens, cost = so_far.cost + excluded.cost,
        estimated_tokens = so_far.estimated_tokens + excluded.estimated_tokens;

    INSERT INTO spending AS so_far
    SELECT team, period, date_trunc(period, now(), 'UTC'), sum(tokens), sum(charged), mine
    FROM jsonb_to_recordset(used) line (team text, tokens bigint, charged float8),
        unnest('{hour,day,week,month}'::text[]) period
    WHERE team <> '' GROUP BY team, period
    ON CONFLICT (team, period, stripe) DO UPDATE SET start = greatest(so_far.start, excluded.start),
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
