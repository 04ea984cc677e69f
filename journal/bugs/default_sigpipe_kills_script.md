# A script that restores `SIGPIPE` dies of a child's

- **Found by:** A model that compared scripts with commands against plain Python
- **How it showed:** With `SIG_DFL` for that signal, `yes | head` by two `Popen`s killed the script.
- **Cause:** The runtime's thread wrote to the closed pipe in the child's place.
- **Fix:** The runtime's threads start with every signal blocked, but for faults and a terminal's stops. The write then only fails.
- **Test:** `tests/script/test_plain_children.py`
- **Cost:** Three more system calls for each such thread.
