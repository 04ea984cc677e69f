# `submit x.py /dev/stdin` gave the script no input

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The script read an empty file, and exited with 0.
- **Cause:** Only the code was searched for a use of standard input.
- **Fix:** Arguments and `--env` values that are one of its paths count too. At first any mention did, and a task's text then cost a shell's loop the rest of its input.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** Nothing: other submits read what they read before.
