# A trial restore told receivers that live runs had parked

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A signed `parked` event followed the true `finished`.
- **Cause:** The restore's own parks fired callbacks.
- **Fix:** A restore from a file alone reports none of them, since it cannot tell what became of those runs.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** After such a restore, a receiver hears of a run only when it next stops.
