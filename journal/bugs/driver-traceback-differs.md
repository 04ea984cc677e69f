# A driver's error had our frames, and others on replay

- **Found by:** A model that tested the connectors
- **How it showed:** A script that gave `traceback.format_exc()` to a model sent another prompt than under Python, and could never
  resume. A `UnicodeEncodeError`, as from a LATIN1 database, had no text on replay.
- **Cause:** The hooks did not hide their frames, and a pickle holds no frames or causes. Errors were rebuilt without their
  constructor, from which Unicode errors take their text.
- **Fix:** The hooks hide their frames, an error is saved with its frames and causes, and Unicode errors are constructed.
- **Test:** `tests/script/test_databases.py`: an error has Python's traceback.
- **Cost:** A saved error is larger.
