# During an upgrade, an old runner ended a run that a new one had begun

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** The run finished with an error about its format, between two side effects.
- **Cause:** The trail's format had been raised, and any runner could be given any resume.
- **Fix:** The gateway reads the trail's format, and chooses only among runners that can replay it.
- **Test:** `tests/runner/test_storm.py`: test_a_record_goes_to_no_runner_that_is_too_old_to_read_it.
- **Cost:** Such a run waits if only old runners have room.
