# A consumed lookup was asked again

- **Found by:** A model that checked a record of clients' requests
- **How it showed:** With its gateway and then its runner killed, a script reported one answer and printed another.
- **Cause:** An early result was handed over before its step was saved, and a resume renews lookups that have no step.
- **Fix:** On a cluster, a lookup that was there already waits for its step to be saved.
- **Test:** `tests/runner/test_outcomes.py`: test_an_early_lookup_is_taken_only_once_its_step_is_saved.
- **Cost:** One save for each early lookup.
