# Two requests to retry a batch both made its side effects again

- **Found by:** A model that read the operator's commands
- **How it showed:** With the second request held until the first's rows had failed again, it retried those too.
- **Cause:** The batch's `turn` was compared before the failed rows were listed.
- **Fix:** They are listed first. No retry starts before the next turn, so an unchanged turn proves that none of them is the other request's.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** The ids of the failed rows are held in memory.
