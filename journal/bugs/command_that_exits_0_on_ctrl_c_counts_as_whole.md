# Command that exits 0 on Ctrl-C counts as whole

- **Found by:** A model that tested the connectors
- **How it showed:** A command that Ctrl-C stops half way, and that exits with 0, is replayed as finished, so the resume publishes half its output. Ctrl-C at a terminal while the script reads a command's output in `with Popen(...)`, and the command takes Ctrl-C as a request to stop neatly, as `ping -c` and many Python tools do. Then a resume.
- **Cause:** script/children/commands.py, `Command.was_stopped` begins with `bool(code)`, so an exit code of 0 is never put down to the signal. script/files/trimming.py, `_is_failed_exit` makes the same test.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.
