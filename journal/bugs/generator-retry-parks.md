# A generator's retry of a refused side effect parked

- **Found by:** A model that compared the build with 86da5a3f
- **How it showed:** `next(s for s in iter(pay, None) if s != 429)` parked at its second try.
- **Cause:** Only a loop statement around the call itself was known for a retry.
- **Fix:** A search by `next` or `any`, and a loop over an iterator of tries, are rewritten as such a loop and judged by the same rule (`boundary/flow.py`).
- **Test:** `tests/faults/test_refused.py`, `test_a_script_or_client_that_retries_it_goes_on`. A generator of votes still parks.
- **Cost:** None.
