# Jobs that a fatal error had cancelled stall a resume

- **Found by:** A model that tested resumes, as a lead
- **How it showed:** An error left a loop over `pool.map`, or ran `shutdown(cancel_futures=True)`. The mended script's resume waited for 60 s and parked.
- **Cause:** Replay waits for each recorded cancellation, and left out only those of a signal.
- **Fix:** A cancellation under the fatal exception, or by an iterator that it dropped after the main thread's last step, is void. Such a job waits for the rest of the record, and then until the main thread has only waited for others for 2 s, in case the script cancels it again. A fixed 2 s failed: a slow loop's own `break` came later, and its jobs were sent.
- **Test:** `tests/script/test_fatal_clean_ups.py`.
- **Cost:** Such a resume takes 2 s longer. It still parks if the main thread works for 60 s without such a wait.
