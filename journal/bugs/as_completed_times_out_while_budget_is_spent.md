# `asyncio.as_completed` timed out during a wait for a budget

- **Found by:** A model that tested teams
- **How it showed:** A script posted 0 of 3 votes, with exit code 0.
- **Cause:** Timeouts were known by the names of their callbacks.
- **Fix:** Every timer that the script sets in an event loop is held, except a sleep. The list of names serves only
  libraries' timers.
- **Test:** `tests/script/test_slot_waits.py`, `test_no_timer_of_the_scripts_counts_it`, through a wait for a slot.
- **Cost:** A periodic `call_later` of the script's is held too.
