# A submit with no id runs twice if it is repeated

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** From reading: after a 503 or no answer, the first try may have taken effect.
- **Cause:** Nothing ties the two tries together.
- **Fix:** None is possible. A gateway was made to keep the id of an unanswered submit for the next equal request. A model that tested this saw a later, separate job get the old run's output, so it was undone: a repeat and a new job are the same bytes. Refusing submits with no id would break clients that follow the manual.
- **Test:** None. An id makes a repeat safe, which `tests/web/test_http_api.py` checks.
- **Cost:** None.
