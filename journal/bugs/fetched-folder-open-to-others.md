# A fetched folder was open to others

- **Found by:** A model that tested the operator's tools.
- **How it showed:** `files --into` gave a folder that the run had made with mode 0750 the mode 0755.
- **Cause:** Only a folder that was closed to both its group and others counted as private.
- **Fix:** One that is closed to either does. A fetch only takes rights away from those two.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** A run keeps the modes of at most 10,000 such folders. At first they took the places of its files, as a model that attacked the fix
  found under umask 027. `tests/runner/test_files.py` shows that.
