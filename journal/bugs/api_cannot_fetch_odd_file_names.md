# The HTTP API could not fetch some kept files

- **Found by:** A model that tested the operator's tools
- **How it showed:** A name with a line break gave 404. One with the byte 0xFF gave the file named `%FF`.
- **Cause:** The route's `.` matched no newline, and the router leaves bytes quoted that are not UTF-8.
- **Fix:** The route matches any character, and the name is unquoted from the raw path.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** None.
