# A local cancel succeeded, and the run went on

- **Found by:** A model that tested the operator's tools
- **How it showed:** With `settle` and `cancel` at once, both exited with 0 in 14 of 15 tries, and the run then made its side effects. With `delete`, `settle` could exit with 1.
- **Cause:** `cancel` marked the parked attempt while the next one was starting, and `settle` compared only the epoch.
- **Fix:** The commands that change a local run take turns, by a lock on its folder. A settlement is refused if the run's state has changed.
- **Test:** `tests/client/test_local_turns.py`
- **Cost:** `cancel` and `delete` wait until a starting attempt has begun.
