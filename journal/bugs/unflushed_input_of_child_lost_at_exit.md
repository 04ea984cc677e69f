# A child never gets the input that Python flushes at exit

- **Found by:** A model that compared scripts with commands against plain Python
- **How it showed:** `os.popen(command, "w").write(text)` with no `close` gave the command nothing.
- **Cause:** Python flushes that after it has stopped the thread that passes a child's input on.
- **Fix:** As the script ends, `cat` takes over every input that is still open, and not only one with data waiting. So it does not matter which buffer holds the rest. It takes over that child's output too, or a late destructor would wait for its answer for good.
- **Test:** `tests/script/test_plain_children.py`
- **Cost:** A shell and a `cat` at exit, for each pipe of a child whose input is open.
