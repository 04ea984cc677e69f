# A resume parked at the end if Ctrl-C had made another thread close a file

- **Found by:** A model that stopped ordinary scripts at random times
- **How it showed:** With aiofiles, the run parked as it closed the file, which lacked all its later lines.
- **Cause:** Only the main thread cleans up, so that close was replayed, and later lines went to a scratch file.
- **Fix:** The close of a file that was open when the signal came is forgotten on any thread, unless the file has been
  moved since.
- **Test:** `tests/script/test_files_proof.py`: the case of STOPS in which another thread closes the file.
- **Cost:** None measured.
