# A command that had left nothing running was said to have

- **Found by:** The model that fixed the operator's tools, in a test that failed once under load
- **How it showed:** A cluster resume parked for a process that was gone.
- **Cause:** Not proven. By reading, a process that is starting or ending can look like an orphan, and when process ids
  wrapped around, older processes were put down to the latest command.
- **Fix:** An orphan is looked at twice, and only ids given out during the command count.
- **Test:** None fails reliably without it. It showed in `tests/script/test_commands.py`.
- **Cost:** None measured by itself.
