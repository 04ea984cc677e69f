# A call fails while `open` is mocked

- **Found by:** A model that compared scripts with commands against plain Python
- **How it showed:** Under `mock.patch("builtins.open")`, a model call raised `ValueError`.
- **Cause:** The runtime's own reads of `/proc` went to the mock.
- **Fix:** What runs beside the script uses `io.open`. A script that replaces that too can still disturb it.
- **Test:** `tests/script/test_plain_children.py`
- **Cost:** None.
