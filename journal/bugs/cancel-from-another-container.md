# A local `cancel` from another container killed a bystander

- **Found by:** A model that tested the operator's tools.
- **How it showed:** With the state folder on a volume, `cancel` exited with 0 and killed whichever process had the script's id there. The script went on.
- **Cause:** The run's lock held a bare process id.
- **Fix:** It also holds the boot id and the pid namespace, and the id counts only where those are the same. Elsewhere `cancel` exits with 2 and changes nothing.
- **Test:** `tests/client/test_commands.py`.
- **Cost:** Two small reads of `/proc` at each start.
