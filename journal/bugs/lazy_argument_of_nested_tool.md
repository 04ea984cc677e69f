# A lazy argument of a nested tool had its requests sent twice

- **Found by:** The seeded test of generated scripts
- **How it showed:** One prefetch tool gave another `chain('x', rows)`. The shadow sent the rows' POSTs, and so did the script.
- **Cause:** An interpreted generator kept its maker's mark, whoever went through it.
- **Fix:** It has that mark only while its maker is the innermost tool.
- **Test:** `tests/early/test_generated_scripts.py`, seed 5.
- **Cost:** None.
