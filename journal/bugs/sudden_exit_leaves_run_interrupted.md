# A local run that ended by `os._exit(0)` showed as interrupted

- **Found by:** A model that tested the operator's tools
- **How it showed:** `show` said `interrupted`, and the run never expired.
- **Cause:** Only an exit handler told the sidecar of the end.
- **Fix:** `os._exit(0)` tells it too. Other codes still count as a crash.
- **Test:** `tests/client/test_commands.py`: test_a_run_that_ends_by_a_sudden_exit_with_0_has_finished.
- **Cost:** None.
