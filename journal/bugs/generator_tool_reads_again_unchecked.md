# A generator that read again was not checked

- **Found by:** A model that tested the connectors
- **How it showed:** A resume read a table after the script's own DELETE, got no rows, and exited with 0.
- **Cause:** Only its final result was compared.
- **Fix:** The digest also covers all that it has yielded since it used a client with no record.
- **Test:** `tests/script/test_fence.py`: must yield the same.
- **Cost:** A run of 86da5a3f with such a finished call parks on a resume, since its yields cannot be checked.
