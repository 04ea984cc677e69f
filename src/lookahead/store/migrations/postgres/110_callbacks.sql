-- Callbacks: `store.callbacks` describes them. A `callback` is an address and a secret, encrypted.
ALTER TABLE runs ADD callback bytea;
ALTER TABLE batches ADD callback bytea, ADD reported_turn int NOT NULL DEFAULT -1;
CREATE INDEX ON batches (ended) WHERE callback IS NOT NULL AND reported_turn < turn;

-- The reports that are yet to be delivered. Each is whole by itself, so it outlives its run or batch.
CREATE TABLE callbacks (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    callback bytea NOT NULL,
    subject text NOT NULL,  -- A run's id, or a batch's name.
    state text NOT NULL,
    ending bytea,  -- Of a run.
    batch jsonb,  -- Of a batch: its reason, its size, and its rows by state.
    at timestamptz NOT NULL DEFAULT now(),
    failures int NOT NULL DEFAULT 0,
    due timestamptz NOT NULL DEFAULT now()
) WITH (vacuum_truncate = off);
CREATE INDEX ON callbacks (due);

CREATE FUNCTION report_run() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lookahead.callbacks (callback, subject, state, ending)
    VALUES (NEW.callback, NEW.id, NEW.state, NEW.ending);
    RETURN NULL;
END $$;
CREATE TRIGGER report_end AFTER UPDATE ON runs FOR EACH ROW
    WHEN (NEW.callback IS NOT NULL AND OLD.state <> NEW.state AND NEW.state NOT IN ('queued', 'running'))
    EXECUTE FUNCTION report_run();
CREATE TRIGGER report_parked_start AFTER INSERT ON runs FOR EACH ROW
    WHEN (NEW.callback IS NOT NULL AND NEW.state = 'parked') EXECUTE FUNCTION report_run();

-- A batch is reported once in each turn: when a gateway sees that its last run has ended, or else as it is deleted.
CREATE FUNCTION report_batch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lookahead.callbacks (callback, subject, state, batch)
    SELECT OLD.callback, OLD.name, CASE OLD.state WHEN 'running' THEN 'finished' ELSE OLD.state END,
        jsonb_build_object('reason', OLD.reason, 'size', OLD.size, 'rows', jsonb_object_agg(state, rows))
    FROM (SELECT state, count(*) AS rows FROM lookahead.batch_rows WHERE batch = OLD.name GROUP BY state) counted;
    NEW.reported_turn := OLD.turn;
    RETURN NEW;
END $$;
CREATE TRIGGER report_end BEFORE UPDATE ON batches FOR EACH ROW
    WHEN (
        OLD.callback IS NOT NULL AND OLD.reported_turn < OLD.turn AND OLD.state NOT IN ('incomplete', 'deleting')
        AND (NEW.reported_turn = OLD.turn OR NEW.state = 'deleting')
    ) EXECUTE FUNCTION report_batch();
