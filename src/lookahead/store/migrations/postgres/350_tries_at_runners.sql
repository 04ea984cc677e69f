-- The tries that runners are sending, and that no gateway has charged yet. One whose gateway is lost counts as usage.
CREATE TABLE open_tries (
    name text COLLATE "C" PRIMARY KEY,
    boot text NOT NULL,
    charge jsonb NOT NULL  -- A row of `usage`, at the try's likely size.
) WITH (vacuum_truncate = off);

-- As before, but a line may only say that a try is `open`, or that it has `ended` and is in another line's sum.
CREATE OR REPLACE FUNCTION news_in(used jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    line jsonb;
    earlier jsonb;
    news jsonb[] := '{}';
BEGIN
    INSERT INTO open_tries
    SELECT one ->> 'open', one ->> 'boot', one || jsonb_build_object('day', (now() AT TIME ZONE 'UTC')::date)
    FROM jsonb_array_elements(used) one
    WHERE one ? 'open' AND (SELECT true FROM charged_tries WHERE name = one ->> 'open') IS NULL
    ON CONFLICT DO NOTHING;
    DELETE FROM open_tries
    WHERE name = ANY (ARRAY(SELECT coalesce(one ->> 'try', one ->> 'ended') FROM jsonb_array_elements(used) one));
    FOR line IN SELECT one FROM jsonb_array_elements(used) one WHERE NOT one ?| '{open,ended}' LOOP
        IF line ? 'try' THEN
            SELECT charge INTO earlier FROM charged_tries WHERE name = line ->> 'try';
            IF FOUND THEN
                CONTINUE WHEN (earlier -> 'is_whole')::bool OR NOT (line -> 'is_whole')::bool;
                news := news || (earlier || (
                    SELECT jsonb_object_agg(key, -value::numeric) FROM jsonb_each(earlier)
                    WHERE jsonb_typeof(value) = 'number'
                ));
            END IF;
            IF line ? 'is_last' THEN
                DELETE FROM charged_tries WHERE name = line ->> 'try';
            ELSE
                INSERT INTO charged_tries VALUES (line ->> 'try', line, now())
                ON CONFLICT (name) DO UPDATE SET charge = line;
            END IF;
        END IF;
        news := news || line;
    END LOOP;
    DELETE FROM charged_tries WHERE made < now() - interval '1 day';
    RETURN (SELECT coalesce(jsonb_agg(one), '[]') FROM unnest(news) one WHERE (one -> 'tokens')::numeric <> 0);
END $$;
