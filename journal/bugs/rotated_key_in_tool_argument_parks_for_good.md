# A rotated key in a tool's argument parks a run for good

- **Found by:** A model that tested teams
- **How it showed:** The park showed two equal lines, and could not be settled.
- **Cause:** A tool's arguments were compared by value, and all other steps by the names of secrets.
- **Fix:** Tools are compared as other steps are. A run that an earlier release began still compares values.
- **Test:** `tests/script/test_private.py`, and the script in `tests/reproductions/teams`.
- **Cost:** None measured.
