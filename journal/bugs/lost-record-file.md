# A local run that had lost a file of its record repeated side effects

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After `record.db`, its `-wal` or `trail` was deleted or left out of a copy, a resume sent a payment or ran a command again.
- **Cause:** A missing file was made anew, and read as work not yet done.
- **Fix:** The length of the file `intents` counts the intents that `record.db` has on the disk, and a sidecar parks if it has fewer. A launch is refused if `trail` is missing beside `launch`, or `record.db` beside a trail that went past an HTTP side effect. A trail that is cut short at an entry still looks like a crash.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** One `ftruncate` for each side effect that has an intent, and four `stat` calls at a launch.
