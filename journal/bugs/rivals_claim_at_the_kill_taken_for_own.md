# A rival's claim at the moment of a kill is taken for the run's

- **Found by:** A model that read the code
- **How it showed:** The run was killed between the note of a `mkdir` or an exclusive `open` and the call. Another process made the path in that time, and the resume went on as its owner.
- **Cause:** Only a path that was newer than the attempt's end parked the run.
- **Fix:** Any such path parks it, unless `tempfile` chose the name or the call had `exist_ok`.
- **Test:** `tests/script/test_last_moments.py`.
- **Cost:** A park if a kill falls between such a call and its note.
