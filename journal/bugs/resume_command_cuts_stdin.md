# `resume` and `settle` cut standard input short

- **Found by:** Three models, which tested resuming, the operator's tools and plain use.
- **How it showed:** A torn line was sent, the rest never, and the run finished.
- **Cause:** The new attempt had /dev/null, which was taken to follow on.
- **Fix:** `resume` opens an input file again. Any other missing or edited input parks.
- **Test:** `tests/script/test_standard_streams.py`.
- **Cost:** After a pipe, the command has to be repeated.
