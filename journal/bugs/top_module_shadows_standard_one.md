# A module at a project's top is imported in place of a standard one

- **Found by:** A model that tested batches and projects
- **How it showed:** `jobs/run.py` got the project's `statistics.py`.
- **Cause:** The project's top is on `PYTHONPATH`, which comes before the standard library.
- **Fix:** With such a module, a `src` project's top is left off the path, as an editable install leaves it. Any other project is refused.
- **Test:** `tests/client/test_projects.py`.
- **Cost:** None measured.
