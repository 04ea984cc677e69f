# A tool's argument was charged as usage

- **Found by:** A model that tested teams
- **How it showed:** One small call spent a team's budget, since an argument was named like a count of tokens.
- **Cause:** The whole body was searched for the names of counts.
- **Fix:** Events are parsed, and counts are read only from usage objects. A request's `max_tokens` is read from its own place too. See [the rule](../charging-once.md).
- **Test:** `tests/session/test_charges.py`: test_only_what_the_server_states_as_usage_is_charged.
- **Cost:** The gateway parses every event of a model's answer. That was not timed.
