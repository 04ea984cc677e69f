# A helper thread's request freed a slot that was in use

- **Found by:** a model that attacked the fixes to slots
- **How it showed:** With a thread that reported progress, 16 commands were at a quota of 4. It was a regression, and never
  released.
- **Cause:** A thread's request took its tool's slot, even while the tool's command ran.
- **Fix:** Such a request goes under the tool's slot.
- **Test:** tests/script/test_slots.py, "a command, beside a request from its tool's thread".
- **Cost:** None measured by itself.
