# C link delivers again

- **Found by:** A model that tried the docs' limits
- **How it showed:** C code delivers a file to a spool by `link`, as a Maildir does. A consumer takes it. The resume delivers it again, with exit code 0. `link` from C code into a folder outside the run's, a consumer, and a crash. The control has no crash.
- **Cause:** script/boundary/fence/syscalls.py, `_NUMBERS`, lacks link, linkat, symlink and symlinkat. The end of journal/independent-check.md admits that.
- **Fix:** The tracer takes `link`, `symlink` and their `at` forms for the making of a file.
- **Test:** `tests/reproductions/exemptions/c_link_delivers_again.py`.
- **Cost:** Such a resume parks.
