# `cancel` forgot an earlier script

- **Found by:** A model that checked clients' records
- **How it showed:** It exited with 0, and a command took effect later.
- **Cause:** It asked only about the latest script.
- **Fix:** Every such command asks `gateway/actors.py`: see [the rule](../retry-proves-or-parks.md).
- **Test:** `tests/client/test_unheard_scripts.py`.
- **Cost:** A run that has lost a machine for good needs `cancel --force` before it can be retried or deleted.
