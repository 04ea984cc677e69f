# An `exec` cuts off the script's children

- **Found by:** A model that compared scripts with commands against plain Python
- **How it showed:** After `os.execvp`, a running `Popen` died of `SIGPIPE`, and a pipeline's data was lost.
- **Cause:** The threads that pass their data on end with the program.
- **Fix:** Before an `exec` of a file that can be run, `cat` takes over each pipe and each relay. If the `exec` fails even so, the pipes work on, unrecorded. A fork whose parent exits was not tried.
- **Test:** `tests/script/test_plain_children.py`
- **Cost:** A `cat` for each pipe.
