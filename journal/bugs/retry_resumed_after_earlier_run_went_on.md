# A retry was resumed after the earlier run had gone on

- **Found by:** A model that read the operator's commands
- **How it showed:** A run and its retry were both cancelled. The run was settled and paid, and nothing kept the retry from paying too. The run could also be settled while its retry was running.
- **Cause:** Only the earlier run got a warning in its trail.
- **Fix:** A settlement that clears such a warning first puts one into every other run of the line that could go on, and is refused while one of them is active.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** One more settlement for whoever wants both runs to go on.
