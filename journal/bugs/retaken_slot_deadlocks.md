# A tool hung on the slot that it had taken again

- **Found by:** A model that attacked the fixes
- **How it showed:** After a request and a command, a tool's own pool waited for ever.
- **Cause:** Our regression. The slot for the command was held until the tool's end.
- **Fix:** It goes back when the command ends. None is taken again for a raw socket, whose end nothing tells.
- **Test:** `tests/script/test_slots.py`: in a tool's pool, after a request and a command.
- **Cost:** A tool's raw socket after its first request runs without a slot, as in 0.2.0.
