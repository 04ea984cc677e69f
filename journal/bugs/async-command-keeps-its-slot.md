# A task kept its slot after its command, and deadlocked

- **Found by:** a model that attacked the fixes to slots
- **How it showed:** Forty tasks hung, with a request, a command and then a lock. It was a regression of
  async-command-after-request-has-no-slot.md, and never released.
- **Cause:** A slot that has sent never gives way, and this one was kept to the tool's end.
- **Fix:** It goes back when the command ends.
- **Test:** tests/script/test_slots.py, "behind a semaphore, after a command".
- **Cost:** None measured by itself.
