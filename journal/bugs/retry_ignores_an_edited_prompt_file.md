# A second retry ignored an edited data file

- **Found by:** A model that tested batches and projects
- **How it showed:** It gave the first retry's output.
- **Cause:** A retry was named by its Python files alone.
- **Fix:** It is named by the content of all that is shipped. With `--repeat-effects`, a change to data alone is refused, since a growing log would repeat side effects.
- **Test:** `tests/client/test_retry.py`: test_a_retry_is_named_by_all_that_it_ships.
- **Cost:** One more hash of the folder.
