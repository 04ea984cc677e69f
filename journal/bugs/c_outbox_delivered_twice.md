# C outbox delivered twice

- **Found by:** A model that tried the docs' limits
- **How it showed:** lxml writes an order to outbox/ in the working folder, and another program takes it. The resume writes it again, and it is taken twice, with exit code 0. C code writes below a local run's working folder, another program consumes that file, and the run crashes. The control has no crash.
- **Cause:** script/files/foreign.py, `Foreign.__init__` and `_is_shared_change`, count a local run's whole working folder as private.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/exemptions/c_outbox_delivered_twice.py`, expected to fail.
- **Cost:** None measured.
