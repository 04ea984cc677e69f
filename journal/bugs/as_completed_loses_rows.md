# `asyncio.as_completed` lost rows

- **Found by:** A model that tested resuming
- **How it showed:** A resume lost some rows and doubled others.
- **Cause:** It made its tasks in the order of their addresses, and tasks are named by that order.
- **Fix:** The tasks are made in the order given. If calls still change hands after tasks have changed files, the run parks.
- **Test:** `tests/script/test_order.py`: asyncio.as_completed.
- **Cost:** None measured by itself.
