# A `map` given to a prefetch tool had its side effects repeated

- **Found by:** A model that tested early calls
- **How it showed:** `summarise(map(open_ticket, rows))` made 11 POSTs for 4.
- **Cause:** A pass kept out of a tool with a lazy argument, but not out of the one that the script was already in. The user's own iterables were not known at all.
- **Fix:** Shadows do not go on in such a tool, and each request is checked for an argument's frames. See [whose request it is](../whose-request.md).
- **Test:** `tests/early/test_handed_on.py`: a map, and the user's own iterables. `tests/early/test_generated_scripts.py`.
- **Cost:** A request in the `__iter__` of a tool's argument is now a side effect.
