-- A page that has turned to zeros under the primary looks empty. A delete that trusts it would reach every replica,
-- so whatever is deleted for want of a user needs a second table's word.
ALTER TABLE bundles ADD parts text[];
ALTER TABLE sizes ADD folder text;  -- The run's `bundle`.
CREATE INDEX ON sizes (folder) WHERE folder IS NOT NULL;

CREATE OR REPLACE FUNCTION count_run() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lookahead.sizes (run, rows, folder) VALUES (NEW.id, 0, NEW.bundle)
    ON CONFLICT (run) DO UPDATE SET folder = excluded.folder;
    RETURN NULL;
END $$;
CREATE TRIGGER follow_folder AFTER UPDATE OF bundle ON runs FOR EACH ROW
    WHEN (OLD.bundle <> NEW.bundle) EXECUTE FUNCTION count_run();

-- As before, but it fails if a run with rows on the shelf is missing from `runs`, and was not deleted.
CREATE OR REPLACE FUNCTION empty_shelf(target smallint) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '25ms' SET enable_seqscan = off AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM runs WHERE shelf = target AND object IS NULL) AND may_discard() THEN
        EXECUTE format(
            'WITH RECURSIVE shelved (id) AS (SELECT min(run) FROM %1$I UNION ALL '
            'SELECT (SELECT min(run) FROM %1$I WHERE run > id) FROM shelved WHERE id IS NOT NULL) '
            'SELECT count(is_whole(id, false)) FROM shelved', 'records_' || target
        );
        EXECUTE format('LOCK %I', 'records_' || target);
        IF NOT EXISTS (SELECT FROM runs WHERE shelf = target AND object IS NULL) THEN
            EXECUTE format('TRUNCATE %I', 'records_' || target);
        END IF;
    END IF;
EXCEPTION WHEN lock_not_available THEN
END $$;
