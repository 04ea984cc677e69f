# A row of totals is run as data

- **Found by:** A model that tried tables as people save them
- **How it showed:** The batch had one run too many. Joined files also left their second header, or its byte order mark, among the rows.
- **Cause:** Such a row has the header's width.
- **Fix:** A row is refused by its number if it repeats the header, holds only bracketed units, or is labelled as a total and has the sum of a column. A firm named Total is data.
  The table's shape also decides, in any language: sums in a last row that is the first to leave a column empty, or a first row with texts only above columns of numbers. At first one sum in any such row was enough, and that refused ordinary tables.
  The labels stay for tables with no such column, since `Total,3` and `Rome,3` below 1 and 2 differ in nothing else. Of 228 variants of five files, a bare row of units and a title above `""` had been misread.
- **Still open:** `,km,` has the shape of the data row `,NA,`, and `Yhteensä,3,` below three ones has that of `D,3,`. No rule on shapes can refuse one and take the other.
- **Test:** `tests/client/test_rows.py`.
- **Cost:** None measured.
