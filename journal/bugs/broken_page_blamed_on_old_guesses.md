# A broken page stalled runs for a minute, if another gateway had guessed

- **Found by:** A model that tested the connectors
- **How it showed:** A crawl took 64 s where Python took 2. It asked a broken page 13 times, and another run's POSTs to that host waited meanwhile.
- **Cause:** Tries end once one has had no guess beside it. Another gateway said only that it had guessed within the last minute.
- **Fix:** A gateway also says how long ago its last guess ended. That counts only for the tries for which all guesses have been stopped, since
  before those it may have begun new ones since it last spoke.
- **Test:** `tests/quota/test_slots.py`: test_a_call_that_fails_by_itself_is_not_blamed_on_guesses_that_have_ended.
- **Cost:** None. The same crawl takes 3 to 11 s, as those tries still wait for guesses to clear.
