# `os.system` failed after `os.setuid`

- **Found by:** A model that compared scripts with plain Python
- **How it showed:** It raised `ModuleNotFoundError`, or the shell could not open its output and gave 512.
- **Cause:** The runtime imports on demand, from a Python that the new user could not read. And such a process's descriptors in `/proc` are root's.
- **Fix:** The runtime imports what a runner would before the user changes, and the shell then inherits its descriptors.
- **Test:** `tests/script/test_plain_children.py`: test_a_command_runs_after_the_script_has_become_another_user. It needs root.
- **Cost:** Those imports, in such a script. The runtime's rarer modules still need an install that the new user can read.
