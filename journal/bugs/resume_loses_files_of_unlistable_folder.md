# A resume lost a command's writes in a folder that the script had closed

- **Found by:** A model that tested the operator's tools
- **How it showed:** On a runner that is not root, a line that a command had appended below a folder of mode 0311 was gone, and the run exited with 0.
- **Cause:** Such a folder was noted as lost only if its own stamp showed a change by another than the script.
- **Fix:** After a command, every folder that cannot be listed counts as unproved, and so as lost until it can be read again. That alone parked only at the script's end, after it had printed the wrong list. So a use of a lost path after the last checkpoint parks at once.
- **Test:** `tests/reproductions/users/resume_loses_files_of_unlistable_folder.py`.
- **Cost:** Such a resume parks, even if no command wrote there: of 46 scripts on modes, 8 parked where 6 had, and the two had been wrong. Each checkpoint after a command goes through the folders' modes in memory.
