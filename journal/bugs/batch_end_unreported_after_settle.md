# A batch's second end was not reported

- **Found by:** A model that checked clients' records
- **How it showed:** Its last callback said for ever that a row was parked.
- **Cause:** Only a resume of the whole batch made another report due.
- **Fix:** A trigger notes any row that is queued again.
- **Test:** `tests/web/test_callbacks.py`: test_a_batch_is_reported_again_after_one_of_its_rows_has_gone_on.
- **Cost:** One table.
