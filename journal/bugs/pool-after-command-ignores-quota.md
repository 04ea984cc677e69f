# A tool's pool ignored its quota after a command

- **Found by:** a model that attacked the latest fixes
- **How it showed:** Twelve requests were at a quota of 2. It was a regression, and never released.
- **Cause:** A thread's request went under its tool's slot if the tool had ever run a command.
- **Fix:** It does so only while that command runs.
- **Test:** tests/script/test_slots.py, "a tool's own threads, after a command".
- **Cost:** None measured by itself.
