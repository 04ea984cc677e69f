# A library that a runner had imported in advance drew ids that were not recorded

- **Found by:** A model that compared the replaced names of a local run and a cluster run.
- **How it showed:** `uuid_utils.compat`, from which LangChain gets its ids, and OpenTelemetry's clock had the plain
  functions.
- **Cause:** Only copies of file functions were replaced.
- **Fix:** Copies of clocks, `sleep`, `urandom` and those of `uuid_utils` are replaced too.
- **Test:** `tests/runner/test_outcomes.py`.
- **Cost:** None measured.
