# `--prefetch models` marked an ordinary POST

- **Found by:** A model that tested the connectors.
- **How it showed:** `POST /tickets/7/responses` was sent from a branch that was never taken.
- **Cause:** A route's ending alone made it a model's.
- **Fix:** The request must also name a model and have a prompt. A first version hid the route from clients on raw
  sockets, which look before they have the body; DSPy's test caught that.
- **Test:** `tests/early/test_handed_on.py`.
- **Cost:** None measured by itself.
