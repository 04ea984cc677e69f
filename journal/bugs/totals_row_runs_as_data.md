# A row of totals is run as data

- **Found by:** A model that tried tables as people save them
- **How it showed:** The batch had one run too many. Joined files also left their second header, or its byte order mark, among the rows.
- **Cause:** Such a row has the header's width.
- **Fix:** A row is refused by its number if it repeats the header, holds only bracketed units, or is labelled as a total and has the sum of a column. A firm named Total is data.
- **Test:** `tests/client/test_rows.py`.
- **Cost:** None measured.
