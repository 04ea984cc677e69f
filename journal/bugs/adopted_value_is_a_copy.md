# A value picked from the inputs came back as a copy

- **Found by:** A model that tested the shadow.
- **How it showed:** `is` gave another answer.
- **Cause:** Strings, numbers and tuples had no place in the key.
- **Fix:** They go by their place among the inputs (`core/copies.py`). If the code uses `is`, the key says which inputs
  are one object.
- **Test:** `tests/script/test_adoption.py` and `tests/early/test_same_work.py`.
- **Cost:** A closed tool that echoes its input sends its value twice.
