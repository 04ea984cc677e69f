# `retry` got round the fence of `settle`

- **Found by:** A model that checked clients' records
- **How it showed:** A command on a cut-off runner took effect twice.
- **Cause:** `retry` looked only at the run's state.
- **Fix:** Every such command asks `gateway/actors.py`: see [the rule](../retry-proves-or-parks.md).
- **Test:** `tests/client/test_unheard_scripts.py`.
- **Cost:** A run that has lost a machine for good needs `cancel --force` before it can be retried or deleted.
