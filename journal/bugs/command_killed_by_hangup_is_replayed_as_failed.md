# Command killed by hangup is replayed as failed

- **Found by:** A model that tested the connectors
- **How it showed:** A command that a closed terminal kills along with its script is replayed as having failed by itself, so the resume acts on that. The script exits from a SIGHUP handler, so that its clean-up runs. SIGHUP reaches its process group while a pool's thread waits for a command. Then a resume. With SIGINT or SIGTERM in place of SIGHUP, the resume parks.
- **Cause:** script/files/signals.py has only SIGINT and SIGTERM in `_STOPS`, and does not wrap a SIGHUP handler at all. So `Command.was_stopped` (script/children/commands.py) hears of no signal, and the exit code -1 is saved as the result.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.
