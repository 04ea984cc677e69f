# Rotated key in tool argument parks for good

- **Found by:** A model that tested teams
- **How it showed:** A team rotates a key that its script passes to a tool: the run's next resume parks, and cannot be settled. `notify(os.environ["HOOK_TOKEN"], text)`, where the parameter is not named like a credential (`key`, `dsn` and `webhook` are not). Then `key set`, and a lost runner.
- **Cause:** record/arguments.py, `Describer.call`, digests a tool's arguments by value. `Describer.crossing` first replaces secrets by their names.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/teams/rotated_key_in_tool_argument_parks_for_good.py`, expected to fail.
- **Cost:** None measured.
