-- Shipped folders that have been moved to the bucket: see `store.folders`. Such a folder's `data` is empty.
ALTER TABLE bundles ADD volume text COLLATE "C", ADD object text COLLATE "C",
    ADD FOREIGN KEY (volume) REFERENCES volumes NOT VALID;
CREATE INDEX ON bundles (added) WHERE object IS NULL;
CREATE INDEX ON bundles (volume) WHERE volume IS NOT NULL;
CREATE INDEX ON runs (bundle) WHERE object IS NULL;

-- Nothing that is yet to run may need the bucket, so to a new run or batch such a folder is as good as missing.
CREATE FUNCTION need_folder() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    PERFORM FROM lookahead.bundles WHERE hash = NEW.bundle FOR KEY SHARE;
    IF (SELECT object FROM lookahead.bundles WHERE hash = NEW.bundle) IS NOT NULL THEN
        RAISE foreign_key_violation USING MESSAGE = 'the folder is in the bucket';
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER need_folder AFTER INSERT ON runs FOR EACH ROW EXECUTE FUNCTION need_folder();
CREATE TRIGGER need_folder AFTER INSERT OR UPDATE OF bundle ON batches FOR EACH ROW EXECUTE FUNCTION need_folder();

CREATE FUNCTION discard_folder() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lookahead.discard(OLD.object, OLD.hash);
    RETURN NULL;
END $$;
CREATE TRIGGER discard_folder AFTER DELETE OR UPDATE OF object ON bundles FOR EACH ROW
    WHEN (OLD.object IS NOT NULL) EXECUTE FUNCTION discard_folder();

CREATE FUNCTION is_idle(folder text) RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM batches WHERE bundle = folder)
        AND NOT EXISTS (SELECT FROM runs WHERE bundle = folder AND object IS NULL);
END $$;

-- As `seal`, for a folder.
CREATE FUNCTION seal_folder(folder text, its_prefix text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    its_volume text;
BEGIN
    PERFORM FROM bundles WHERE hash = folder AND object IS NULL FOR UPDATE SKIP LOCKED;
    IF FOUND AND is_idle(folder) THEN
        DELETE FROM loose_objects WHERE prefix = its_prefix AND volume IS NOT NULL RETURNING volume INTO its_volume;
    END IF;
    IF its_volume IS NOT NULL THEN
        UPDATE bundles SET data = '', volume = its_volume, object = its_prefix WHERE hash = folder;
    ELSIF NOT EXISTS (SELECT FROM bundles WHERE hash = folder AND object = its_prefix) THEN
        PERFORM discard(its_prefix, folder);
    END IF;
END $$;
