# A delete left the parts of a large folder

- **Found by:** A model that tested the operator's tools.
- **How it showed:** They stayed for `keep_runs_hours`.
- **Cause:** One pass removed the head, which only then freed the parts.
- **Fix:** Passes go on until none finds anything, and once a minute expiry takes every folder that nothing uses.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** One scan of the folders a minute.
