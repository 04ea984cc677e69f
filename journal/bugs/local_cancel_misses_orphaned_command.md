# A local `cancel` missed a command that had left its script

- **Found by:** A model that tested the operator's tools
- **How it showed:** A command that ended in `&`, whose output the script was waiting for, paid after `cancel` had succeeded.
- **Cause:** Such processes were looked for only if the script was dead already.
- **Fix:** They always are, and `cancel` waits for their end, or exits with 2.
- **Test:** `tests/client/test_local_commands.py`.
- **Cost:** None.
