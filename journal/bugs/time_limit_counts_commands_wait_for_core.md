# A time limit counted a command's wait for a core

- **Found by:** A model that tested moves
- **How it showed:** A command that needed 2 s of CPU was killed under `--time-limit 5` on a crowded core.
- **Cause:** Only the main thread's waits were credited.
- **Fix:** The runner looks at all threads of the script and its commands 50 times in a limit, and credits the longest wait.
  Shadows are left out.
- **Test:** `tests/runner/test_lost_seconds.py`.
- **Cost:** A few reads of `/proc` every 0.1 to 2 s for a run with a limit. What a command waits after the last look at it is
  missed.
