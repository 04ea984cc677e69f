# A fetched folder was open to others

- **Found by:** A model that tested the operator's tools.
- **How it showed:** `files --into` gave a folder that the run had made with mode 0750 the mode 0755.
- **Cause:** Only a folder that was closed to both its group and others counted as private.
- **Fix:** One that is closed to either does. A fetch only takes rights away from those two.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** Such folders count among a run's 10,000 files.
