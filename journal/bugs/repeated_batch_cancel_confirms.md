# A repeated `cancel --batch` confirmed falsely

- **Found by:** A model that checked clients' records
- **How it showed:** It exited with 0 while a script lived.
- **Cause:** It asked only about the runs that it had just cancelled.
- **Fix:** Every such command asks `gateway/actors.py`: see [the rule](../retry-proves-or-parks.md).
- **Test:** `tests/client/test_unheard_scripts.py`.
- **Cost:** A run that has lost a machine for good needs `cancel --force` before it can be retried or deleted.
