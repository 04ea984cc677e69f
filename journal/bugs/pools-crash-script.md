# Scripts with thread pools crashed

- **Found by:** A model that tested the cluster
- **How it showed:** 11 of 148 died, some by a segmentation fault.
- **Cause:** The runtime followed `f_back` on running threads. Making a frame's object can start a collection, in which the
  frame's thread moves on.
- **Fix:** Relay threads name themselves, so the common walk is gone. The others run with the collector off.
- **Test:** `tests/script/test_other_threads.py`: test_no_collection_starts_while_other_threads_frames_are_read.
- **Cost:** None.
