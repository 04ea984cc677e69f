# A project's computed version read as 0

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** `importlib.metadata.version` gave 0 on the cluster, and 2.5 under Python.
- **Cause:** The project is not built.
- **Fix:** The client ships the version with which its Python has that folder installed. If it has not, Python has no version to give, and 0 stays.
- **Test:** `tests/client/test_projects.py`.
- **Cost:** None measured.
