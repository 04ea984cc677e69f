# Work that is marked pure draws one id for all its calls

- **Found by:** A model that tested early calls
- **How it showed:** Five calls that used `uuid_utils.uuid4()` gave one id.
- **Cause:** Each fork had a copy of the library's seeded generator, and a draw makes no system call for the seal to catch.
- **Fix:** Any input that a run records ends a sealed process, so the script computes that call itself.
- **Test:** `tests/script/test_adoption.py`.
- **Cost:** None measured.
