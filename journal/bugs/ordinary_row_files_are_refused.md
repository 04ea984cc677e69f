# Ordinary tables of rows were refused

- **Found by:** A model that tested batches and projects
- **How it showed:** They were called invalid CSV.
- **Cause:** The delimiter was chosen by counting in the first line, and quotes applied to tabs as to commas.
- **Fix:** `client/tables.py` tries each reading on the rows, and refuses a table that fits two.
- **Test:** `tests/client/test_rows.py`: test_a_table_is_split_as_its_rows_show, test_a_table_that_could_be_misread_is_refused.
- **Cost:** A table in doubt is parsed up to three more times.
