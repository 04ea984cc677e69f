# An adopted function lost its writes to the script's object

- **Found by:** A model that tested the shadow.
- **How it showed:** A sink got nothing, and a setting came from the script's future.
- **Cause:** The key covered only the attributes that the user's code names.
- **Fix:** Only functions marked `pure=True` are adopted, and their key covers every member of an object.
- **Test:** `tests/script/test_adoption.py`.
- **Cost:** See [early-calls-change-nothing.md](../early-calls-change-nothing.md).
