# An iterable with a separate iterator had its POSTs sent early

- **Found by:** A model that tried to break this round's fixes
- **How it showed:** The shadow popped a queue on a branch that was not taken.
- **Cause:** Only the `__next__` of the argument's own class was known.
- **Fix:** If an argument's `__iter__` is no generator, any `__next__` below the tool counts.
- **Test:** `tests/early/test_handed_on.py`: the user's own iterables.
- **Cost:** None measured.
