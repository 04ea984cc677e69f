# `psutil` does not find a replayed command

- **Found by:** A model that tested ordinary scripts
- **How it showed:** A script that ends a command's children by `psutil.Process(child.pid)` raised `NoSuchProcess` on a resume, and exited with 1.
- **Cause:** Replay gives the old id, and `/proc` is not recorded.
- **Fix:** A look at `/proc/PID` of a command that replay has left out, or a listing of `/proc` before it has ended, parks the run. After `settle --not-done` it finds the idle shell in the command's place. Recording those looks was rejected: they hold the script's own id, which differs in each attempt, and can hold a command's secrets.
- **Test:** `tests/script/test_beside_commands.py`: test_a_look_in_proc_for_a_replayed_command_parks_until_it_is_settled.
- **Cost:** Each resume of such a script parks once.
