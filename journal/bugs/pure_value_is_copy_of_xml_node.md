# A pure function's value was a copy of the XML node that it picked

- **Found by:** A model that tested early calls
- **How it showed:** Edits of the node never reached the saved document.
- **Cause:** Any hashable part of an input was taken to be immutable.
- **Fix:** A value may hold nothing older than the call, unless it goes by reference or cannot change. See [marked work](../marked-work.md).
- **Test:** `tests/script/test_adoption.py`: returns a part.
- **Cost:** The script computes such values itself.
