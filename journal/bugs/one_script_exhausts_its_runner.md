# One team's script could take all of a runner's processes or attention

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** The runner went on reading one script's messages for as long as more came, and nothing limited a script's forks.
- **Cause:** Neither was bounded.
- **Fix:** A runner reads one buffer's worth, and then serves the others. A team's script gets half of the tasks that its runner may have.
- **Test:** `tests/runner/test_floods.py` and `tests/runner/test_enclosures.py`.
- **Cost:** None.
