-- A page that turns to zeros under the primary loses its rows with no error, and on every replica once it is written
-- to. `sizes` and the archive guard runs against that. The small tables keep each row twice: see `store.spares`.
-- A step that adds a column to one of them has to update its rows, so that their spares get it.
CREATE TABLE spare_rows (
    home text COLLATE "C",
    key text COLLATE "C",
    content jsonb NOT NULL,
    PRIMARY KEY (home, key)
) WITH (fillfactor = 50, vacuum_truncate = off);

-- Those tables with their primary keys. One that refers to another comes after it.
CREATE FUNCTION spared() RETURNS TABLE (home text, columns text[]) LANGUAGE sql IMMUTABLE AS $$
    VALUES ('teams', '{name}'::text[]), ('tokens', '{id}'), ('team_keys', '{team,name}'), ('batches', '{name}'),
        ('forgotten', '{id}'), ('callbacks', '{id}'), ('quotas', '{revision}'), ('sign_outs', '{session}'),
        ('usage', '{team,day,script,model}'), ('spending', '{team,period}')
$$;

CREATE FUNCTION spare_key(content jsonb, columns text[]) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT encode(sha256(convert_to(jsonb_agg(content -> name)::text, 'UTF8')), 'base64') FROM unnest(columns) name
$$;

-- An index may point at a new row in a lost one's place, so a row that it finds is compared again, by `||`.
CREATE FUNCTION keep_spare() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    its_content jsonb := to_jsonb(coalesce(NEW, OLD));
    its_key text := lookahead.spare_key(its_content, TG_ARGV[0]::text[]);
BEGIN
    DELETE FROM lookahead.spare_rows
    WHERE home = TG_TABLE_NAME::text AND key = its_key AND home || key = TG_TABLE_NAME::text || its_key;
    IF FOUND AND TG_OP = 'INSERT' THEN
        RAISE data_corrupted USING MESSAGE = format('this server''s disk has lost a row of %s', TG_TABLE_NAME);
    ELSIF TG_OP <> 'DELETE' THEN
        INSERT INTO lookahead.spare_rows VALUES (TG_TABLE_NAME, its_key, its_content) ON CONFLICT DO NOTHING;
    END IF;
    RETURN NULL;
END $$;

-- This fires after `park_if_forgotten`, which has taken away the id's row and its spare, if it found the row.
CREATE FUNCTION refuse_if_unforgotten() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    its_key text := lookahead.spare_key(jsonb_build_object('id', NEW.id), '{id}');
BEGIN
    IF EXISTS (SELECT FROM lookahead.spare_rows WHERE home = 'forgotten' AND key = its_key) THEN
        RAISE data_corrupted USING MESSAGE = format('this server''s disk has lost its note of run %s', NEW.id);
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER refuse_if_unforgotten BEFORE INSERT ON runs FOR EACH ROW EXECUTE FUNCTION refuse_if_unforgotten();

-- Gives a table and its indexes new files, which every replica then has alike, whatever each had lost.
CREATE FUNCTION rewrite(home text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format(
        'REINDEX TABLE lookahead.%1$I; CLUSTER lookahead.%1$I USING %2$I; ALTER TABLE lookahead.%1$I SET WITHOUT CLUSTER',
        home, home || '_pkey'
    );
END $$;

CREATE FUNCTION add_spares(home text, columns text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format(
        'INSERT INTO lookahead.spare_rows SELECT $1, lookahead.spare_key(to_jsonb(t), $2), to_jsonb(t) '
        'FROM lookahead.%I t ON CONFLICT DO NOTHING', home
    ) USING home, columns;
END $$;

-- How many more spares a table has than rows. An index alone would count those that are lost.
CREATE FUNCTION lost_rows(its_home text) RETURNS bigint LANGUAGE plpgsql STABLE
SET enable_seqscan = on SET enable_indexonlyscan = off AS $$
DECLARE
    present bigint;
BEGIN
    EXECUTE format('SELECT count(*) FROM lookahead.%I', its_home) INTO present;
    RETURN (SELECT count(*) FROM lookahead.spare_rows WHERE home = its_home AND home || '' = its_home) - present;
END $$;

-- As `is_whole`, for one of these tables.
CREATE FUNCTION has_all_rows(its_home text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF lookahead.lost_rows(its_home) > 0 THEN
        RAISE data_corrupted USING MESSAGE = format('this server''s disk has lost rows of %s', its_home);
    END IF;
    RETURN true;
END $$;

-- Puts back the rows and the spares that are lost, and names their tables.
CREATE FUNCTION mend_from_spares() RETURNS SETOF text LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    it record;
    lost jsonb;
BEGIN
    FOR it IN SELECT * FROM lookahead.spared() LOOP
        CONTINUE WHEN lookahead.lost_rows(it.home) = 0;
        EXECUTE format('LOCK lookahead.%I, lookahead.spare_rows', it.home);
        PERFORM lookahead.rewrite(it.home), lookahead.rewrite('spare_rows');
        EXECUTE format(
            'WITH lost AS (DELETE FROM lookahead.spare_rows s WHERE home = $1 AND NOT EXISTS ('
            '    SELECT FROM lookahead.%I t WHERE lookahead.spare_key(to_jsonb(t), $2) = s.key'
            ') RETURNING content) SELECT jsonb_agg(content) FROM lost', it.home
        ) INTO lost USING it.home, it.columns;
        EXECUTE format(
            'INSERT INTO lookahead.%1$I SELECT * FROM jsonb_populate_recordset(NULL::lookahead.%1$I, $1)', it.home
        ) USING lost;
        PERFORM lookahead.add_spares(it.home, it.columns);
        RETURN NEXT it.home;
    END LOOP;
END $$;

DO $$
DECLARE
    it record;
BEGIN
    FOR it IN SELECT * FROM spared() LOOP
        EXECUTE format(
            'CREATE TRIGGER keep_spare AFTER INSERT OR UPDATE OR DELETE ON %I '
            'FOR EACH ROW EXECUTE FUNCTION keep_spare(%L)', it.home, it.columns
        );
        PERFORM add_spares(it.home, it.columns);
    END LOOP;
END $$;
