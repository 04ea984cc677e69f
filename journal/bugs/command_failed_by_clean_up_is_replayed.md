# Command failed by clean up is replayed

- **Found by:** A model that tested the connectors
- **How it showed:** A worker's command fails only because Ctrl-C has removed the temporary folder. The resume puts the folder back, but replays the failure. `with ThreadPoolExecutor() as pool, TemporaryDirectory() as folder`. Ctrl-C comes while a job waits for the model. The job then runs its command in the removed folder. The resumed script reports a passing test as failed.
- **Cause:** script/children/commands.py, `Command.was_stopped` counts only signals that came after the command had begun, and script/files/trimming.py, `_without_consequences` forgets only the errors of other threads' file operations, not of their commands.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.
