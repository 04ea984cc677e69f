-- As before, but a try is forgotten at a line that `is_last`: no other gateway knows its name.
CREATE OR REPLACE FUNCTION news_in(used jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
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
