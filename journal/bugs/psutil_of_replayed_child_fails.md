# `psutil` does not find a replayed command

- **Found by:** A model that tested ordinary scripts
- **How it showed:** A script that ends a command's children by `psutil.Process(child.pid)` raised `NoSuchProcess` on a resume, and exited with 1.
- **Cause:** Replay gives the old id, and `/proc` is not recorded.
- **Fix:** Open. It now parks if a call had followed. To give the stand-in's id would change every call and line that holds the id, and the stand-in has no children. A fix has to record the looks below `/proc` that concern the run's commands. That was not tried.
- **Test:** `tests/script/test_beside_commands.py`: test_psutil_finds_a_replayed_command, expected to fail.
- **Cost:** None.
