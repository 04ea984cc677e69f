# A MySQL transaction went on in a new snapshot

- **Found by:** A model that tested the connectors
- **How it showed:** After a resume, a read showed rows that another client had added while the run was down.
- **Cause:** Every MySQL transaction has a snapshot, so only the script's own commits counted as changes.
- **Fix:** The time of each snapshot is saved. If a side effect came after it, a resume asks the server which tables were written
  since, and parks at a read of one. With none, it is as if the transaction had begun later. The server keeps that time in whole
  seconds, and forgets it at a restart. A change in the snapshot's own second is taken for an earlier one, or every script that
  commits and then reads would park. That much stays open. MySQL 8's cache of such times is turned off for the question, which is
  untested.
- **Test:** `tests/script/test_databases.py`: a MySQL snapshot does not show what changed.
- **Cost:** An entry for each transaction that reads. A new park at a read of a table that others have written.
