# A batch's results expired while a settled row ran

- **Found by:** A model that checked clients' records
- **How it showed:** The other rows were deleted before the batch ended again.
- **Cause:** Expiry went by the batch's first end.
- **Fix:** A batch with a row that has gone on does not expire, and its end is dated anew.
- **Test:** `tests/cluster/test_batch_faults.py`: test_no_row_expires_while_another_has_gone_on_after_the_batchs_end.
- **Cost:** None measured.
