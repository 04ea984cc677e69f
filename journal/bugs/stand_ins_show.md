# The runtime's stand-ins show (open)

- **Found by:** A model that checked the known issues
- **How it showed:** A child's output is a pipe, a stack has the runtime's frames, and an async client survives its loop. A tool's warning or log record with `stacklevel=2` named the runtime's file.
- **Cause:** Recording needs subclasses, a relay, and frames between a tool and its caller.
- **Fix:** In part. Of 19 ordinary looks at types, frames and copies, those two changed a usual script's output, and they now name the caller. `warnings.warn` leaves the runtime's frames out of its count, so filters see the right module, and a `DeprecationWarning` shows. Filters that let it through were built first and dropped, since every script could see them. A child's output cannot be the script's own file and also be saved.
- **Test:** `tests/script/test_unrecorded.py`. The rest are in `tests/early/test_still_open.py`, marked as expected to fail.
- **Cost:** One more check of each frame that `logging` passes.
