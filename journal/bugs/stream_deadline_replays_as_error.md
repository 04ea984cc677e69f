# A stream that was cut off at a deadline replayed as a broken connection

- **Found by:** A model that tested the SDKs
- **How it showed:** The resume dropped the text so far, and exited with 0.
- **Cause:** The record of a hang-up was handed to the library as an error.
- **Fix:** Replay waits there until the script hangs up again. See [giving up](../giving-up.md).
- **Test:** `tests/transport/test_giving_up.py`: a stream that was cut off at a deadline.
- **Cost:** None measured.
