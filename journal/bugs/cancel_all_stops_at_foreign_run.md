# A local `cancel --state` stopped at a run in another container

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** The command failed at that run, and this container's own runs went on.
- **Cause:** A regression. The new refusal to cancel such a run ended the loop over all runs.
- **Fix:** The others are cancelled, and the refusals are reported at the end.
- **Test:** `tests/client/test_commands.py`: test_a_run_in_another_container_does_not_spare_the_others.
- **Cost:** None.
