# Tasks that had given way sent with no slot

- **Found by:** a model that attacked the fixes to slots
- **How it showed:** Up to 11 calls were at a server with a quota of 4. It was a regression of
  semaphore-in-tool-deadlocks.md, and never released.
- **Cause:** Each request took the slot of every task that had not sent yet, and a task cannot wait for another as it writes
  to a socket.
- **Fix:** A task gives way at once only if its tool has done so before and has never used a socket. Otherwise it does after
  2 s in a call's way. Its threads wait for a slot.
- **Test:** tests/script/test_slots.py, "commands in tasks' threads, beside requests".
- **Cost:** None measured by itself.
