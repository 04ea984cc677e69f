-- Whether the store has gone back in time while this batch had rows to start: see `store.rollback`.
ALTER TABLE batches ADD has_gone_back boolean NOT NULL DEFAULT false;
