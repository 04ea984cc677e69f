# A resume trusted an "already done?" check that was made under a lost lock

- **Found by:** A model that tested the connectors
- **How it showed:** An invoice was sent twice if the check was `os.path.exists`, a listing, a `HEAD` or a `prefetch` tool.
- **Cause:** Only files' contents, `GET`s and other clients' calls counted as reads.
- **Fix:** Any lookup counts. Paths that were looked at, listed or opened in vain are looked at again, and the run parks if someone
  else has made or removed one.
- **Test:** `tests/script/test_databases.py`: a check that work is not done yet, and a failed open.
- **Cost:** A new park after a lookup under a lock. Nothing without a crash.
