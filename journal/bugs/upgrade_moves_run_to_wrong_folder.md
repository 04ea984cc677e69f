# A rolling upgrade moved a run into a folder that it had not had

- **Found by:** A model that tested the operator's tools
- **How it showed:** At an old runner's SIGTERM, a run that 86da5a3f had begun moved, and its `make` published twice. After a kill, others lost rows or lines, or had another working folder.
- **Cause:** Replay trusted that release's snapshot of any command that the script had waited for. It lacks the times, names and offsets of the script's open files and databases, its working folder, and which paths are temporary.
- **Fix:** A live run whose old snapshots have any change stays on its runner. After a crash, it parks if the script held any of those as a command changed the folder. Git's indexes are refreshed for old snapshots too. Of nine scripts that had been wrong, eight park and one resumes. Two more, whose folders a server had edited, stay wrong: that record has no trace of such edits.
- **Test:** `tests/script/test_old_snapshots.py`
- **Cost:** Such a run also parks if its open file was only a log. Of eleven chosen scripts that had resumed rightly, four now park.
