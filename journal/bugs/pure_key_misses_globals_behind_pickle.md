# A pure function's key missed globals behind a library's object

- **Found by:** A model that tested early calls
- **How it showed:** A sweep printed 30, 60, 90 for 10, 40, 90.
- **Cause:** A pickle has only the names of functions and classes, and a library's closure was not looked into.
- **Fix:** Functions, the user's classes and their objects are walked wherever they are met, and so are closures. See [marked work](../marked-work.md).
- **Test:** `tests/script/test_adoption.py`: a global behind a library's object, and behind a nested model.
- **Cost:** Work that reaches a `singledispatch` function is not taken.
