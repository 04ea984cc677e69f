# A cursor or a function that was run again saw the script's own later writes

- **Found by:** A model that tested the connectors
- **How it showed:** A loop over a named cursor mailed the replies that it had itself inserted. A bill got a price that was
  set after it.
- **Cause:** A redo compares only what the script had been given.
- **Fix:** The run parks if the script has since committed a write to a table of the cursor, or of the server's code that a
  write ran.
- **Test:** `tests/script/test_databases.py`: a cursor whose table was then written, and a function's read.
- **Cost:** A loop that updates its named cursor's table on another connection parks.
