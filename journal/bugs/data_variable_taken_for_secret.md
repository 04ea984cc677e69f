# Data variable taken for secret

- **Found by:** A model that tried the docs' limits
- **How it showed:** A run archives the object that $OBJECT_KEY names, and is killed. It is resumed with another value. Replay leaves the archiving out, and the run deletes an object that was never archived, with exit code 0. A variable that holds data, has KEY or TOKEN in its name, and changes before the resume. The control calls it OBJECT_NAME, and parks.
- **Cause:** record/private.py, `is_named_as_secret`, and script/boundary/rotation.py, `comparable`, replace the value by its name anywhere in a request, even in a side effect's body and if it looks nothing like a key.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/exemptions/data_variable_taken_for_secret.py`, expected to fail.
- **Cost:** None measured.
