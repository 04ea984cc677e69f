# A late submit brought a deleted run back

- **Found by:** A model that tested the cluster; a model that tested the operator's tools
- **How it showed:** One `submit` paid twice, and a late `cancel` stopped a resumed run.
- **Cause:** A gateway that had lost the store repeated the statement after its client had gone, and a deleted run left no
  trace.
- **Fix:** Requests name the run's base or turn, or the store's time, and a statement is not sent again once its caller has
  gone. See [late writes](../late-writes.md).
- **Test:** `tests/protocol/test_late.py`: test_a_late_submit_does_not_bring_a_deleted_run_back,
  test_a_late_cancel_or_delete_leaves_a_resumed_or_new_run_alone.
- **Cost:** One more request for `cancel`, `delete`, `prune`, and a submit under a reused id.
