# Replay rewrote a shared temporary file without its lock

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** After Ctrl-C of a local batch, rows failed on `state.tmp`. Beside a steady writer, one resume lost 626 lines.
- **Cause:** Any path in a local run's folder that the run had made and removed counted as private, and was made again.
- **Fix:** Replay leaves it out if it was made under a lock, exclusively, or by a batch's row, unless `tempfile` named it.
- **Test:** `tests/reproductions/local/replay_remakes_shared_temp_file_without_its_lock.py`.
- **Cost:** C code that needs such a file can park a resume.
