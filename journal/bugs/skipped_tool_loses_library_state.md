# A skipped tool loses what its library had kept

- **Found by:** A model that read what the docs admit
- **How it showed:** A resume skipped two calls that published, found the library's list of unacknowledged messages empty, and acknowledged nothing.
- **Cause:** All state of a package through which a tool had sent was taken for that of its connection.
- **Fix:** The data in that package's modules, classes and module-level objects is compared before and after the call. If it has changed, the tool cannot be skipped, and the resume parks. So are the fields of its objects in the tool's reach, and a module that the call first imports, from the end of that import.
- **Test:** The script in `tests/reproductions/exemptions`, and `tests/script/test_package_data.py`.
- **Cost:** A walk of that package's globals around each such call. A resume parks at each call in which a client has changed a plain field, even a sequence number.
