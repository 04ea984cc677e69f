# Settling one cut stream forgot the settlement of another

- **Found by:** The fault campaign, with threads that stream side by side
- **How it showed:** A run with three cut streams parked six times, on the same calls again.
- **Cause:** A settlement drops what followed its stream's start, and that took in other threads' settlements.
- **Fix:** A settlement stays if its step does.
- **Test:** `tests/script/test_journal.py`: test_settling_one_threads_cut_stream_keeps_the_settlement_of_anothers.
- **Cost:** None.
