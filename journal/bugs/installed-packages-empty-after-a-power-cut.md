# A power cut left a runner with empty packages for good

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After a power cut soon after an install, every run with those dependencies failed with exit code 1.
- **Cause:** The folder was renamed into place before its files were on the disk.
- **Fix:** They are synced first.
- **Test:** `tests/runner/test_warm.py`. The tester's script cuts the power of a real ext4.
- **Cost:** A sync of each file, once for each list of dependencies.
