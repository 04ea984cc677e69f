# A retry that skipped work drew numpy's numbers again

- **Found by:** A model that read the fixes to retries
- **How it showed:** The retry printed the number of the item that it had skipped.
- **Cause:** Only `random` was seeded anew.
- **Fix:** So is numpy's global generator, unless the script has set its seed.
- **Test:** `tests/client/test_retry.py`.
- **Cost:** None.
