# A script with a fallback sat out a spent model's pauses

- **Found by:** A model that tested the connectors
- **How it showed:** It took 43 s where Python took 5.
- **Cause:** A needed call obeyed its own guess's `Retry-After`, and then blamed guesses that were about to be refused too.
- **Fix:** In the first 2 s of a pause of over 10 s, the call goes as soon as guesses cannot be the cause. It took 4.7 s for
  Python's 4.4.
- **Test:** `tests/session/test_blame.py`, `test_a_spent_models_pause_is_not_sat_out_for_guesses_that_were_all_used`.
- **Cost:** The provider gets that request inside its pause, as under Python. With unused guesses about, the pause is still
  sat out.
