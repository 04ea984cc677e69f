# `cluster repair` missed a zeroed page of large values

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** Every replica had lost part of a run's output. `backup` failed, and `repair` said "no run".
- **Cause:** PostgreSQL keeps large values on other pages than their rows, so the rows still counted.
- **Fix:** A row that cannot be read counts as lost, and is replaced from the archive. A value is still missed if new data of the same shape has taken its exact place.
- **Test:** `tests/cluster/test_archive.py`.
- **Cost:** A repair, and a restore from the archive, read the large values once more.
