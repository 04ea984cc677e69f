# A child's output missed its pipe after the script had closed its own streams

- **Found by:** A model that ran CPython's own tests of `subprocess` under `lookahead run`.
- **How it showed:** With descriptors 0 and 1 closed, `Popen(..., stdout=PIPE).communicate()` gave nothing.
- **Cause:** The new pipe got the number 1, so the runtime took it for the script's own output.
- **Fix:** Such a child is left to Python, and is not followed.
- **Test:** `tests/script/test_pipes.py`.
- **Cost:** A resume parks at that child.
