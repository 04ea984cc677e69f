# Jobs that a fatal error had cancelled stall a resume

- **Found by:** A model that tested resumes, as a lead
- **How it showed:** An error left a loop over `pool.map`, or ran `shutdown(cancel_futures=True)`. The mended script's resume waited for 60 s and parked.
- **Cause:** Replay waits for each recorded cancellation, and left out only those of a signal.
- **Fix:** A cancellation under the fatal exception, or by an iterator that it dropped after the main thread's last step, is void. Such a job waits for the rest of the record and 2 s more, in case the script fails again, and then runs.
- **Test:** `tests/script/test_fatal_clean_ups.py`.
- **Cost:** Such a resume takes 2 s longer. If the script needs longer than that to fail again, those jobs start, as they could under Python.
