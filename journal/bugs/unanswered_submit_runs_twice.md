# A submit with no id ran twice if it was repeated after a 503

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** From reading: a 503 has `Retry-After`, so HTTP clients repeat the request unasked, and each try drew a new id.
- **Cause:** Nothing tied the two tries together.
- **Fix:** A gateway keeps the id of a submit that failed in doubt, or whose client hung up, for the next equal request. It cannot help if the repeat goes to another gateway, or a success was lost on its way: that is the same request as a deliberate second run. Refusing submits with no id would break those that follow the manual.
- **Test:** `tests/web/test_api_limits.py`.
- **Cost:** One hash of each upload.
