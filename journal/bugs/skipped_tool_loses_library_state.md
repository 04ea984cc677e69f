# A skipped tool loses what its library had kept

- **Found by:** A model that read what the docs admit
- **How it showed:** A resume skipped two calls that published, found the library's list of unacknowledged messages empty, and acknowledged nothing.
- **Cause:** All state of a package through which a tool had sent was taken for that of its connection.
- **Fix:** The data in that package's modules, classes and module-level objects is compared before and after the call. If it has changed, the tool cannot be skipped, and the resume parks. **Still open:** the fields of a client object that the script holds, and of a module that is first imported during the call. Every client changes its own fields, such as a sequence number, so to compare those would park each resume of such a script.
- **Test:** The script in `tests/reproductions/exemptions`, and `tests/script/test_package_data.py`, which has the open case.
- **Cost:** A walk of that package's globals around each such call.
