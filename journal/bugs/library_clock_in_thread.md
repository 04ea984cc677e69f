# A library read another time on a thread

- **Found by:** A model that tested the core
- **How it showed:** `response.elapsed` and a model's default time differed after a resume, and so did a side effect.
- **Cause:** As in thread_log_twice.
- **Fix:** As there. Libraries that sign requests still read the true time on a thread, or a request that is sent again would
  have an old signature.
- **Test:** `tests/script/test_order.py`: a library's reading on a thread.
- **Cost:** None measured by itself.
