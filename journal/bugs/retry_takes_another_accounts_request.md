# A retry took one account's request for another's

- **Found by:** A model that tested retries and projects
- **How it showed:** Two shops' notices were never sent, and the retry exited with 0. They differed from earlier ones only in `PRIVATE-TOKEN` or `?access_token=`.
- **Cause:** A step's digest leaves out every credential, and the retry compared only some of them in its place.
- **Fix:** It compares each one that the digest leaves out.
- **Test:** `tests/client/test_retry.py`.
- **Cost:** A new opaque token in such a header parks a retry, as one in `Authorization` does. A resume asks once if the variable that it comes from has changed, and may be data.
  A retry of a run that 21583190 or 6acdadd8 began parks at each such side effect, since its record does not have that credential's digest.
