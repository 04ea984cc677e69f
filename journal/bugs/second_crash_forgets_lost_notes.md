# A crash in replay made a run forget that notes of its changes may have been lost

- **Found by:** A model that read the code while fixing another bug
- **How it showed:** After a lost runner and then a kill, a rename was made again, and the script failed.
- **Cause:** Replay closed the earlier attempt's window at its first step, and kept its doubt only in memory.
- **Fix:** The window stays in the record until a new step has left the process.
- **Test:** `tests/faults/test_late_nodes.py`: test_changes_whose_notes_were_lost_stay_in_doubt_through_a_crash_in_replay.
- **Cost:** None.
