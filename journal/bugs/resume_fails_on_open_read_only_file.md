# A resume failed on an open file that was read-only

- **Found by:** A model that tested moves and resumes
- **How it showed:** A user who was not root got `PermissionError`.
- **Cause:** The runtime opened the file again by its name.
- **Fix:** `raw.open_again` gives the owner the rights for that moment.
- **Test:** None of its own. Its reproduction passes on a real cluster.
- **Cost:** Not measured.
