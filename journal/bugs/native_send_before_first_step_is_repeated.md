# A send by C code before the first step was repeated by the resume

- **Found by:** A model that tested the connectors
- **How it showed:** A script that began with an upload by obstore or pyarrow was killed before its first call. The resume uploaded again and exited with 0, locally and after a runner's death.
- **Cause:** The trail's first entry was saved only with the first step. So the next attempt counted as a first one, and had no fence.
- **Fix:** The first entry is saved before the script starts.
- **Test:** `test_a_send_before_the_first_step_is_not_repeated` in `tests/script/test_fence.py`.
- **Cost:** One more sync of the trail, or one more commit of the store, at a run's start.
