# A folder listed in another order on another disk

- **Found by:** A model that tested moves and resumes
- **How it showed:** Two globs of an unchanged folder paired answers with the wrong files.
- **Cause:** One came from the record, and one from a disk with another hash seed.
- **Fix:** The script's later listings keep the order of the replayed ones.
- **Test:** None of its own. Its reproduction passes on a real cluster.
- **Cost:** Not measured.
