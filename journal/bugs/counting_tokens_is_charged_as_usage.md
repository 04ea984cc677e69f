# Counting a prompt's tokens spent the budget

- **Found by:** A model that tested teams
- **How it showed:** A script that only measured documents stopped its team's runs.
- **Cause:** Any POST with a model and messages was a model call, and the answer's `input_tokens` its usage.
- **Fix:** Each dialect names its counting routes. An unmarked POST on an unknown route is charged only if its answer has usage or a model's text.
- **Test:** `tests/session/test_charges.py`: test_only_what_the_server_states_as_usage_is_charged.
- **Cost:** None.
