-- PostgreSQL takes a page of zeros for an unused one, so a damaged disk can lose rows with no error. This table says
-- how many rows each record has at least. Rows from before this step are not counted.
CREATE TABLE sizes (run text COLLATE "C" PRIMARY KEY, rows bigint NOT NULL) WITH (fillfactor = 50, vacuum_truncate = off);

CREATE FUNCTION count_added() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lookahead.sizes SELECT run, count(*) FROM added GROUP BY run
    ON CONFLICT (run) DO UPDATE SET rows = sizes.rows + excluded.rows;
    RETURN NULL;
END $$;
CREATE TRIGGER count_added AFTER INSERT ON records REFERENCING NEW TABLE AS added
    FOR EACH STATEMENT EXECUTE FUNCTION count_added();

CREATE FUNCTION count_removed() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    UPDATE lookahead.sizes SET rows = rows - gone.count
    FROM (SELECT run, count(*) FROM removed GROUP BY run) gone WHERE sizes.run = gone.run;
    RETURN NULL;
END $$;
CREATE TRIGGER count_removed AFTER DELETE ON records REFERENCING OLD TABLE AS removed
    FOR EACH STATEMENT EXECUTE FUNCTION count_removed();

-- This also sees rows that a save added while the delete was waiting for it.
CREATE FUNCTION drop_record() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    DELETE FROM lookahead.sizes WHERE run = OLD.id;
    DELETE FROM lookahead.records WHERE run = OLD.id;
    RETURN NULL;
END $$;
CREATE TRIGGER drop_record AFTER DELETE ON runs FOR EACH ROW EXECUTE FUNCTION drop_record();

-- True, unless it raises. The columns that it counts are in no index, so that the table's own pages are read.
CREATE FUNCTION is_whole(name text, with_record boolean) RETURNS boolean LANGUAGE plpgsql STABLE
SET enable_seqscan = off AS $$
BEGIN
    IF EXISTS (
        SELECT FROM lookahead.sizes WHERE run = name AND (
            (SELECT count(ticket) FROM lookahead.runs WHERE id = name) = 0
            OR CASE WHEN with_record THEN rows > (SELECT count(data) FROM lookahead.records WHERE run = name) END
        )
    ) THEN
        RAISE data_corrupted USING MESSAGE = format('this server''s disk has lost a part of run %s', name);
    END IF;
    RETURN true;
END $$;

-- A run whose own row is lost must not start again as a new one.
CREATE FUNCTION refuse_if_lost() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lookahead.is_whole(NEW.id, false);
    RETURN NEW;
END $$;
CREATE TRIGGER refuse_if_lost BEFORE INSERT ON runs FOR EACH ROW EXECUTE FUNCTION refuse_if_lost();
