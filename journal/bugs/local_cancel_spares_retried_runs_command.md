# A local `cancel` left the command of a run that had a retry

- **Found by:** A model that read the operator's commands
- **How it showed:** `cancel` succeeded, and the killed script's command went on.
- **Cause:** A run and its retries mark their processes alike, so none was killed.
- **Fix:** Those that began before the first retry was made are killed, with all below them. One that has left that family since is still missed.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** None.
