# Runs that 86da5a3f began park or lose lines after an upgrade

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** Of 56 such runs, 23 parked, of which 86da5a3f had resumed 20 rightly. One lost its commands' appended lines with no park, as under 86da5a3f.
- **Cause:** That release left out of its snapshots the files that the script had open. Replay parked only if a snapshot had been taken beside threads, which missed a run with none, and caught every harmless one.
- **Fix:** Replay works out from the notes how the run had left each path, and goes on only if it has the same, and neither C code nor SQLite has used the folder. Of 21 scripts with pools, `Popen` or asyncio, most of them aimed at this, 7 resumed, 14 parked and none was wrong.
- **Test:** `tests/script/test_old_snapshots.py`, and the script of this name in `tests/reproductions`. That one needs the release.
- **Cost:** A job that writes its command's input while another command starts may still park: the record does not tell whether that file was removed.
