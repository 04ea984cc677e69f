-- The sessions of the web page that were signed out before they expired.
CREATE TABLE sign_outs (
    session text COLLATE "C" PRIMARY KEY,
    at timestamptz NOT NULL DEFAULT now()
);

ALTER TABLE runs ADD is_replaced bool NOT NULL DEFAULT false;  -- It has left its batch, as when a retry takes its row.
CREATE FUNCTION note_replaced() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.is_replaced := true;
    RETURN NEW;
END $$;
CREATE TRIGGER note_replaced BEFORE UPDATE OF batch ON runs FOR EACH ROW
    WHEN (OLD.batch IS NOT NULL AND NEW.batch IS NULL) EXECUTE FUNCTION note_replaced();

ALTER TABLE batches ADD resumed_at timestamptz;
CREATE FUNCTION note_resumed() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.resumed_at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER note_resumed BEFORE UPDATE OF turn, state ON batches FOR EACH ROW
    WHEN (OLD.state <> 'running' AND NEW.state = 'running') EXECUTE FUNCTION note_resumed();
