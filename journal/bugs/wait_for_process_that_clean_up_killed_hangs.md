# A wait for a process that a clean-up had killed never ends

- **Found by:** A model that tested resumes, as a lead
- **How it showed:** A fatal error's `finally` killed a child. The mended script waited for that child, and the resume hung.
- **Cause:** A replayed process ends only once it has had the signals that it had. The park for that came only at a new step, and a wait is none.
- **Fix:** A signal under the fatal exception is marked. If replay stands idle for 10 s without sending it, the run parks, and a settlement starts the process again. To park at its start would also stop a script that only fails again.
- **Test:** `tests/script/test_fatal_clean_ups.py`.
- **Cost:** None.
