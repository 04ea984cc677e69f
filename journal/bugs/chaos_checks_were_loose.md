# `chaos` accepted what it should not

- **Found by:** A model that read the tests' history
- **How it showed:** From reading: a plain trial had twice the shipped lease, `load` accepted any park and resubmitted a lost run, and any runner's fault excused a park at a commit.
- **Cause:** The checks had been eased, or were never strict.
- **Fix:** `usurp` is drawn only by name. A confirmed run is looked up before it is submitted again. With unknown faults, only a call that was cut short may park. A commit's park needs a fault of the run's own runner.
- **Test:** `tests/faults/test_checker.py`: three more spoilt records.
- **Cost:** A plain trial no longer stages `usurp`, which still needs a lease of 30 s.
