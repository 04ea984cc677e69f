# A task that had lost a race won it on replay

- **Found by:** A model that tested the core
- **How it showed:** After `asyncio.wait(FIRST_COMPLETED)` over tool calls, a resume had other winners, and parked for good in 6
  of 8 tries.
- **Cause:** A call's end is recorded before its task waits for its turn. The script cancelled the losers in that wait, and
  nothing recorded it. Their ends were ahead of the winner's turn in the record, so replay let them return first.
- **Fix:** A task that is cancelled as it waits for its turn leaves a note, and replay holds it there until it is cancelled again.
  That covers database and other async calls too.
- **Test:** `tests/script/test_order.py`, "tools that are cancelled as they wait to return, behind the winner". The tester's
  script resumed in 8 of 8.
- **Cost:** One small entry for each such task.
