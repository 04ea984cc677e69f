# `os.execv(None, ...)` and a raw file's `readinto` gave other errors than Python's

- **Found by:** A model that compared scripts with plain Python
- **How it showed:** The first named `access`. The second said `object of type 'int' has no len()`, and on standard input refused an array.
- **Cause:** The stand-ins used the argument before the real function had checked it.
- **Fix:** What they cannot use goes to the real function.
- **Test:** `tests/script/test_plain_children.py` (an exec of what is no path), and `tests/script/test_behind_file_objects.py`: test_readinto_takes_and_refuses_what_it_does_under_python.
- **Cost:** None.
