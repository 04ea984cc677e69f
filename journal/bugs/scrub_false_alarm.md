# A whole replica could be taken for damaged

- **Found by:** A model that read the code.
- **How it showed:** Beside a replica that was behind, a table that vacuum had cut short looked like a cut file. The
  replica then gave up its disk, which may be a commit's only good copy if the other has gone back.
- **Cause:** The pages of the replica that was behind were older than the checkpoint, which was the only test.
- **Fix:** `pg_waldump` names the tables that were cut short since that replica's position, and those are left out. A
  replica from before the oldest log is not asked about pages.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** None.
