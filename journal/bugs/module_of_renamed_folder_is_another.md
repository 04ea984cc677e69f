# Replay imports a module from a folder that was swapped in later

- **Found by:** A model that tested resumes of files and clients
- **How it showed:** A script imported `current.rules` and then swapped that folder by renames. The resume used the new rules.
- **Cause:** A module counted as rewritten only if its own path had changed.
- **Fix:** A renamed folder above it counts too.
- **Test:** `tests/script/test_files_twice.py`.
- **Cost:** None.
