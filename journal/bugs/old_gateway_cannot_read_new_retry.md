# An old gateway cannot read a new retry

- **Found by:** A model that checked clients' records through a rolling upgrade
- **How it showed:** A gateway of 86da5a3f answered four repeats of one retry with 400 and a `TypeError`. A later repeat gave that same retry, and nothing ran twice.
- **Cause:** A retry's heading has gained two fields, and that release takes no more than it knows.
- **Fix:** None, and none was tried. The fields would have to move to an entry of their own.
- **Test:** `tests/client/test_retry_headings.py`, expected to fail. It reads a real heading as that release does, and starts no old gateway.
- **Cost:** None.
