# A local run that ended by `os._exit(0)` showed as interrupted

- **Found by:** A model that tested the operator's tools
- **How it showed:** `show` said `interrupted`, and the run never expired.
- **Cause:** Only an exit handler told the sidecar of the end.
- **Fix:** `os._exit` tells it too, with any code. One other than 0 may stand for a crash, so `resume` still takes that run, and it does not expire. In a handler of a stopping signal it leaves the run interrupted.
- **Test:** `tests/client/test_commands.py`: test_a_run_that_ends_by_a_sudden_exit_with_0_has_finished. `tests/script/test_operators_steps.py`: test_a_local_run_that_ends_by_os_exit_has_its_code.
- **Cost:** None.
