# A local run was deleted while its command went on

- **Found by:** A model that tested the operator's tools
- **How it showed:** `delete --force` and `prune` succeeded, and the killed script's command paid afterwards.
- **Cause:** They looked only at the script's lock.
- **Fix:** `cancel`, `delete` and `prune` ask one function for an unfinished run's live commands. `delete` refuses and `prune` leaves the run until `cancel` has ended them.
- **Test:** `tests/client/test_local_commands.py`.
- **Cost:** A look through the machine's processes for each such run whose command has no recorded exit.
