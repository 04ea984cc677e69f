# Daemon ended by clean up is not missed

- **Found by:** A model that tested the connectors
- **How it showed:** After Ctrl-C, a resume goes on without the daemon that the script's `finally` had ended, and does not park. A command starts a server in the background, and a `finally` ends it with `os.kill`. Ctrl-C comes in a model call. The resumed script finds the port closed, reports that, and finishes with 0.
- **Cause:** script/children/hooks.py, `Hooks._kill` sends a clean-up's signal like any other, and script/children/leftovers.py, `note_ends` then notes the daemon's end as the script exits. So `Leftovers.lost` has no daemon to miss, though the resume goes on from before the clean-up.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.
