# C link delivers again

- **Found by:** A model that tried the docs' limits
- **How it showed:** C code delivers a file to a spool by `link`, as a Maildir does. A consumer takes it. The resume delivers it again, with exit code 0. `link` from C code into a folder outside the run's, a consumer, and a crash. The control has no crash.
- **Cause:** script/boundary/fence/syscalls.py, `_NUMBERS`, lacks link, linkat, symlink and symlinkat. The end of journal/independent-check.md admits that.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/exemptions/c_link_delivers_again.py`, expected to fail.
- **Cost:** None measured.
