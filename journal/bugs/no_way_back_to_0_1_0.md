# The documented way back to 0.1.0 did not work

- **Found by:** A model that tested the operator's tools.
- **How it showed:** 0.1.0 refused the restored store.
- **Cause:** It has no `restore`, and the new one migrates the tables.
- **Fix:** The guide now says to keep a copy of the stopped nodes' folders.
- **Test:** None. It is a correction of the guide.
- **Cost:** None.
