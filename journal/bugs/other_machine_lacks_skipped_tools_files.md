# Another machine lacks a skipped tool's files, unnoticed

- **Found by:** A model that read the code
- **How it showed:** A moved run went on without a file outside its folder that a skipped tool or its fork had made or removed. The same held for a command's file that the script had once removed, or had renamed.
- **Cause:** Only commands were watched, and any removal of a path excused it, even an earlier one. Any attempt's use of this disk excused it too.
- **Fix:** A skipped tool's changes and its forks' are noted as a command's are. The notes are followed in order, and each attempt that changed a path must have used this disk. Otherwise the run parks.
- **Test:** `tests/script/test_commands_elsewhere.py`
- **Cost:** Where a runner cannot watch, a side-effect tool that forks now parks on another machine, as a command does.
