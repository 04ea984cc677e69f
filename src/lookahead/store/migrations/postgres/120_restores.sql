-- Each restore that the store has been through, so that `show` can tell where a run's record comes from.
CREATE TABLE restores (
    at timestamptz PRIMARY KEY DEFAULT clock_timestamp(),
    source text NOT NULL  -- Completes "restored from".
);
