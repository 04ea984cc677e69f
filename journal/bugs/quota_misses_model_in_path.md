# A quota missed models that are named in a path

- **Found by:** A model that tested the quota
- **How it showed:** A Bedrock id with a colon never matched, and `/models/chat/completions` named the model `chat`.
- **Cause:** The path was taken as it stood.
- **Fix:** It is unquoted, and a route's own ending names no model.
- **Test:** `tests/session/test_finding_quotas.py`, `test_a_model_is_named_as_its_user_knows_it`.
- **Cost:** None.
