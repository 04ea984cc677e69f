# Guesses spent a declared limit on tokens

- **Found by:** A model that tested the quota.
- **How it showed:** A needed call waited for a minute, and the server got more than its limit.
- **Cause:** An answer with no `max_tokens` counted for 256.
- **Fix:** It counts for the longest of the last 64, and none is guessed before one has come.
- **Test:** `tests/quota/test_slots.py::test_guesses_with_answers_of_unknown_length_keep_to_a_limit_on_tokens`.
- **Cost:** One call in order at the start.
