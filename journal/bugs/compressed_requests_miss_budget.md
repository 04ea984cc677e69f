# Unmarked model calls with a compressed body were not counted

- **Found by:** A model that tested the operator's tools
- **How it showed:** They used 60,150 tokens under a budget of 10,000, and the usage had none.
- **Cause:** An unmarked request was known for a model call only by its body's fields.
- **Fix:** A compressed POST on a model's route waits for the budget, and is charged for what its answer states.
  Unmarked calls by `http.client`, or with an iterator as their body, are still missed, since the runtime does not read them. Marking their route counts them.
- **Test:** `tests/session/test_charges.py`. The case of `http.client` is expected to fail in `tests/cluster/test_budget_waits.py`.
- **Cost:** None.
