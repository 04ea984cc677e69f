# A second handle misses what the script has written

- **Found by:** A model that tested resumes of files and clients
- **How it showed:** After a resume, a reader or a `NamedTemporaryFile` lacked all that the script had added through another handle. `persistqueue` raised `EOFError`.
- **Cause:** Its scratch file got another handle's writes only at that one's close, or at a step.
- **Fix:** It gets each as it is made.
- **Test:** `tests/script/test_files_twice.py`.
- **Cost:** None in a live run.
