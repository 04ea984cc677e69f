# `retry --env TENANT=other` replayed the first tenant's requests and commands

- **Found by:** A model that tested retries and projects
- **How it showed:** Nothing was sent or run for the new tenant, and the retry printed the old one's answers and exited with 0.
- **Cause:** Each `--env` value is compared by its variable's name, so that keys can be rotated. A retry turned that off for URLs and bodies, but not for cookies, key headers or commands.
- **Fix:** A variable that a retry has changed is no secret to it, or to later retries, unless its name or form is a credential's. So everything compares its value.
- **Test:** `tests/client/test_retry.py`.
- **Cost:** Such a retry parks at the earlier run's commands, since any may read the variable.
