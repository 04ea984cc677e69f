# An old archive disk cut back the bucket's copy

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A machine that came back from a snapshot deleted the only copy of later runs within 10 s.
- **Cause:** It had the same name, and wrote its shorter list of files over the copy's.
- **Fix:** A node that lacks any part of a copy under its name takes a new name. See [what a restore proves](../what-a-restore-proves.md).
- **Test:** `tests/cluster/test_archive_copy.py`.
- **Cost:** It then uploads its chain again.
