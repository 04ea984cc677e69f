# C outbox delivered twice

- **Found by:** A model that tried the docs' limits
- **How it showed:** lxml writes an order to outbox/ in the working folder, and another program takes it. The resume writes it again, and it is taken twice, with exit code 0. C code writes below a local run's working folder, another program consumes that file, and the run crashes. The control has no crash.
- **Cause:** script/files/foreign.py, `Foreign.__init__` and `_is_shared_change`, count a local run's whole working folder as private.
- **Fix:** The run parks before C code makes a file in a local run's folder that has gone, unless the script or a command that names it removed it. See [watching C code](../watching-c-code.md).
- **Test:** `tests/script/test_files_of_c_code.py`, and the script of this name in `tests/reproductions`.
- **Cost:** It also parks if C code had removed or renamed that file, or a command that does not name it.
