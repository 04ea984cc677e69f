# Replay loads a library that the run has since rebuilt

- **Found by:** A model that tested resumes of files and clients
- **How it showed:** `ctypes.CDLL` gave the second build's result in place of the first's.
- **Cause:** The tracer let every read of a `.so` file pass.
- **Fix:** One in the run's folder or a temporary one counts as data, unless it is installed there. So replay parks if it has changed.
- **Test:** `tests/script/test_files_twice.py`.
- **Cost:** Such a script parks.
