# A closed tool missed the script's change to a library

- **Found by:** A model that read the proof for closed tools. Another reproduced it.
- **How it showed:** After its first call a script changed json's default encoder, a default argument of `textwrap` or
  `socket.getaddrinfo`. A tool on a raw socket then gave the value that it would have had without the change.
- **Cause:** The tool ran in a fork of an older snapshot, and its key named only the library's members that its own code names.
- **Fix:** The key covers each library's namespace, with its classes, objects and default arguments (`core/library_state.py`). A tool
  runs in order if one of them holds code of the script's or of another package. For a database client the key has its table of types. Work that
  is marked `pure=True` has the same for `json`, `csv`, `string` and `textwrap`.
- **Test:** `tests/early/test_same_work.py`.
- **Cost:** A walk of six libraries takes 7 ms, which made 50 ms calls 20% slower than under Python. So it is kept, and each later call
  checks in 0.4 ms that nothing has been replaced. There is also lost overlap for one whose library is patched. Keys differ from
  those of earlier releases, so an early result that such a run had saved and not yet used is worked out again.
