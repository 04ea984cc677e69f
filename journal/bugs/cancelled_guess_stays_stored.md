# A guess that a cancellable quota hangs up on stays stored

- **Found by:** A model that read what the docs admit
- **How it showed:** The README admitted it.
- **Cause:** The answer's id, by which it is deleted, comes with the answer.
- **Fix:** Under such a quota, a call whose answer is stored waits until the script reaches it. That now holds [under any quota](unused_guess_stays_stored.md).
- **Test:** `tests/early/test_no_traces.py`
- **Cost:** Those calls do not overlap there, unless they have `store=False` or their mark has `harmless=store`.
