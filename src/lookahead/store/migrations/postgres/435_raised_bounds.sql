-- A ledger has a bound for each runner in use, and most writes raise only one. Those leave `bounds` as it is.
ALTER TABLE ledgers
    ADD base bigint,  -- The `serial` of the write that set `bounds`.
    ADD raised bytea,  -- The bounds that have been raised since then.
    ALTER bounds SET STORAGE EXTERNAL,
    SET (fillfactor = 20, toast_tuple_target = 512, vacuum_truncate = off, toast.vacuum_truncate = off);
