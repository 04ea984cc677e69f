-- The ids of runs that the store lost when it went back in time, as at a restore. Such a run may have made side
-- effects, so a submit under its id parks with this `ending`.
CREATE TABLE forgotten (id text COLLATE "C" PRIMARY KEY, ending bytea NOT NULL) WITH (vacuum_truncate = off);

CREATE FUNCTION park_if_forgotten() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    why bytea;
BEGIN
    DELETE FROM lookahead.forgotten WHERE id = NEW.id RETURNING ending INTO why;
    IF FOUND THEN
        NEW.epoch := NEW.base;
        NEW.owners := array_fill(''::text, ARRAY[sign(NEW.base)::int], ARRAY[NEW.base]);  -- Indexed by epoch.
        NEW.state := 'parked';
        NEW.ending := why;
        NEW.ended := now();
        NEW.admitted := false;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER park_if_forgotten BEFORE INSERT ON runs FOR EACH ROW EXECUTE FUNCTION park_if_forgotten();
