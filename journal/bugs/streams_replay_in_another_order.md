# Streams replayed in another order

- **Found by:** A model that tested resuming
- **How it showed:** Rows from streams that were read side by side were lost or doubled.
- **Cause:** Only a response's first and last part had a place in the order.
- **Fix:** Every part has one.
- **Test:** `tests/script/test_order.py`: streams that tasks read, streams that threads read.
- **Cost:** None measured by itself.
