# A run that a restore brought back repeated what its deleted retry had done

- **Found by:** A model that tested the operator's tools
- **How it showed:** A run failed, was backed up and retried, and both runs were deleted. After a restore of the file with the archive, a new retry ran the first one's command again, with no park.
- **Cause:** The note that a run has been retried is in its trail, and the file had that from before. Only unfinished runs from the file were put in doubt.
- **Fix:** Every run that comes back from the file alone has a lost record, so its retry parks before a new side effect.
- **Regression, mended:** Once such a run was sealed, a second restore took it for one that had been set back, and refused. That check now leaves out runs that cannot go on.
- **Test:** `tests/cluster/test_archive.py`.
- **Cost:** Such a retry parks even if there was no other. `--repeat-effects` goes on.
