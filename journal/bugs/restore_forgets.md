# An id that a restore had lost ran again

- **Found by:** The docs and the journal admitted it.
- **How it showed:** A repeated submit paid twice.
- **Cause:** Nothing remembered the id.
- **Fix:** The replaced store and the gateways' own lists put lost ids in `forgotten`, and such a submit parks. Parking
  every unknown id would have stopped all named runs for good. It stays open if all those disks are lost.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** One lookup for each submit.
