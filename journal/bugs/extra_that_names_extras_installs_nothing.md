# An extra that names the project's other extras installs nothing

- **Found by:** A model that tested batches and projects
- **How it showed:** `-e .[all]` ended in an `ImportError`.
- **Cause:** The project itself is never installed, and its own name was dropped with its extras.
- **Fix:** Extras are followed until no new one turns up.
- **Test:** `tests/client/test_projects.py`.
- **Cost:** None measured.
