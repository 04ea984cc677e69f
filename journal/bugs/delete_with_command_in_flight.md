# A run was deleted while its command ran

- **Found by:** A model that checked clients' records
- **How it showed:** The side effect came after its only record had gone.
- **Cause:** `delete` asked only about gateways.
- **Fix:** Every such command asks `gateway/actors.py`: see [the rule](../retry-proves-or-parks.md).
- **Test:** `tests/client/test_unheard_scripts.py`.
- **Cost:** A run that has lost a machine for good needs `cancel --force` before it can be retried or deleted.
