# A commit that a changed setting let go counted as saved

- **Found by:** A model that tested disk faults.
- **How it showed:** A payment was sent with no standby running.
- **Cause:** The setting was read before the wait.
- **Fix:** After each statement the time of the server's last reload is compared, and a change forces a new barrier.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** One more round trip for each statement.
