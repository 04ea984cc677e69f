# What an ended thread did came too late on replay

- **Found by:** A model that tested the core
- **How it showed:** A flag that a timer had set was unset after the main thread's next request.
- **Cause:** The main thread's waits were recorded only while other threads existed.
- **Fix:** Once another thread has a place in the order, all later waits have one.
- **Test:** `tests/script/test_order.py`: a thread that ended during a request.
- **Cost:** None measured by itself.
