# Errors in JSON with status 200 were kept from a guess

- **Found by:** A model that tested the quota
- **How it showed:** A script got rate-limit errors in a GraphQL batch, in MCP's `isError` and in an `error_message`.
- **Cause:** Only a few fields at the top of one object were read.
- **Fix:** Each item of a list and the usual wrappers are read, and any field whose name starts with `error`. This is still a
  judgement by shape, so a busy page stays a known issue.
- **Test:** `tests/session/test_blame.py`, `test_an_error_in_json_is_no_success`.
- **Cost:** A lookup whose data has such a field is asked twice.
