# A resume emptied a folder that could not be listed

- **Found by:** A model that tested moves and resumes
- **How it showed:** After `chmod 0 tests` and a lost runner that was not root, no test was left.
- **Cause:** An error in a listing passed for an empty folder.
- **Fix:** Such a folder counts as not saved, so the resume parks.
- **Test:** None of its own. Its reproduction passes on a real cluster.
- **Cost:** Not measured.
