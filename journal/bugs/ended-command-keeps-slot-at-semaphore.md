# A tool whose command had ended kept its slot at a semaphore

- **Found by:** a model that attacked the fixes to slots
- **How it showed:** Threads that ran a short command and then waited for a semaphore hung, with no request sent.
- **Cause:** A tool that had sent anything never gave way.
- **Fix:** It gives way after 2 s in a call's way if it is in no crossing, has used no socket, and its own processes have
  ended. The first try asked whether the script had any child, so an unrelated one kept the slot. One that has used a socket
  gives way only after 10 minutes, which is still open.
- **Test:** tests/script/test_slots.py, "after a command that has ended".
- **Cost:** None measured by itself.
