# A set of tasks had another order on replay

- **Found by:** A model that tested resuming
- **How it showed:** Rows were lost and doubled after a loop over what `asyncio.wait` gave.
- **Cause:** Tasks hash by address.
- **Fix:** A task's hash comes from its lineage, so every set of tasks has a repeatable order.
- **Test:** `tests/script/test_order.py`: a set of tasks.
- **Cost:** None measured by itself.
