-- A run that may have gone further than its record, since the store has gone back in time, stays parked until an
-- operator settles it. `lost_record` is the ending with which it parks, and only a settlement clears it.
ALTER TABLE runs ADD lost_record bytea;

CREATE FUNCTION keep_parked() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF OLD.state = 'failed' THEN  -- A parked run's owner may write, so this one gets an epoch that nobody owns.
        NEW.epoch := OLD.epoch + 1;
        NEW.owners := OLD.owners || ''::text;
    END IF;
    NEW.state := 'parked';
    NEW.ending := NEW.lost_record;
    NEW.ended := now();
    RETURN NEW;
END $$;
CREATE TRIGGER keep_parked BEFORE UPDATE OF state ON runs FOR EACH ROW
    WHEN (NEW.lost_record IS NOT NULL AND NEW.state = 'queued') EXECUTE FUNCTION keep_parked();

-- As before, but the run has to be settled. The endings of earlier releases lack the key that a settlement needs.
CREATE OR REPLACE FUNCTION park_if_forgotten() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    why bytea;
BEGIN
    DELETE FROM lookahead.forgotten WHERE id = NEW.id RETURNING ending INTO why;
    IF FOUND THEN
        NEW.epoch := NEW.base;
        NEW.owners := array_fill(''::text, ARRAY[sign(NEW.base)::int], ARRAY[NEW.base]);  -- Indexed by epoch.
        NEW.state := 'parked';
        NEW.ending := why;
        NEW.lost_record := CASE WHEN position('doubt.store' IN why) > 0 THEN why END;
        NEW.ended := now();
        NEW.admitted := false;
    END IF;
    RETURN NEW;
END $$;

-- Equal in a store, in its backups, in its archive, and in whatever is restored from those.
ALTER TABLE version ADD lineage uuid NOT NULL DEFAULT gen_random_uuid();
