# A generator's slot hung the loop that read it

- **Found by:** A model that attacked the fixes
- **How it showed:** A pool of processes, or a thread beside a ticking generator, waited for ever.
- **Cause:** Our regression. The slot gave way only to this process's calls, and only after 2 s with no advance.
- **Fix:** Only a generator that has sent something keeps its slot. Its time in the way adds up, and 10 s of rest free it in
  any case.
- **Test:** `tests/script/test_slots.py`: in a generator that is advanced while it waits.
- **Cost:** None measured by itself.
