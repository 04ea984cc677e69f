-- `sizes` also vouches for a run that has no record yet, and for its kept files.
ALTER TABLE sizes ADD pieces bigint NOT NULL DEFAULT 0;

CREATE FUNCTION count_run() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lookahead.sizes VALUES (NEW.id, 0) ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;
CREATE TRIGGER count_run AFTER INSERT ON runs FOR EACH ROW EXECUTE FUNCTION count_run();

CREATE FUNCTION count_piece() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    IF TG_OP = 'INSERT' THEN
        UPDATE lookahead.sizes SET pieces = pieces + 1 WHERE run = NEW.run;
    ELSE
        UPDATE lookahead.sizes SET pieces = pieces - 1 WHERE run = OLD.run;
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER count_piece AFTER INSERT OR DELETE ON files FOR EACH ROW EXECUTE FUNCTION count_piece();

-- As `is_whole`, for the run's folder and its kept files.
CREATE FUNCTION has_files(name text) RETURNS boolean LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
BEGIN
    IF EXISTS (
        SELECT FROM lookahead.sizes WHERE run = name
            AND pieces > (SELECT count(data) FROM lookahead.files WHERE run = name)
    ) OR EXISTS (
        SELECT FROM lookahead.runs WHERE id = name
            AND (SELECT count(added) FROM lookahead.bundles WHERE hash = bundle) = 0
    ) THEN
        RAISE data_corrupted USING MESSAGE = format('this server''s disk has lost files of run %s', name);
    END IF;
    RETURN true;
END $$;
