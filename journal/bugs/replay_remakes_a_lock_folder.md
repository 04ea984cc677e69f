# Replay freed another process's lock folder

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** A lock by `mkdir` was removed under its holder 75 times in one resume.
- **Cause:** Replay made and removed it again, as if it were a scratch folder.
- **Fix:** A folder in which the script changed nothing, and which it never renamed, is not made again.
- **Test:** `tests/reproductions/local/replay_remakes_a_lock_folder.py`.
- **Cost:** C code that alone makes and removes files there finds no folder on replay.
