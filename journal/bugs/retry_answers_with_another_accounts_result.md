# A retry answered with another account's result

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** With the finished customers taken off the list, the third got the first one's balance, and its POST was not sent.
- **Cause:** A step's digest leaves out credentials and headers that may be such. Only a resume compared those apart.
- **Fix:** Each lookup and side effect notes a digest of its account, cookies and keys, with secret variables by name. A retry inherits only if that is equal.
- **Test:** `tests/reproductions/local/retry_answers_with_another_accounts_result.py`.
- **Cost:** About 40 bytes of record a request. A token that is new in each attempt, or rotated in a file, parks a retry's side effects. Runs from earlier releases have no such digest, and match as before.
