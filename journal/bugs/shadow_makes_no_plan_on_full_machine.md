# A shadow proposes no call on a full machine

- **Found by:** The test suite, twice, on a machine with a load of about 120 on 32 cores
- **How it showed:** A script waited at its first call, which the test never answers, and its runner sent no plan.
- **Cause:** Crowding two cores brought out two. The suite's own failures left too little to say which they were.
  - A pass had a timer that ticked twice a second, to tell whether it was stuck. Each of its opens waits for the snapshot's word, and a tick in that wait made the open fail with `EINTR`. C code does not try again, so 2 of 16 passes could not import numpy.
  - A thread that is blocked for 50 ms has waited, and the first lookup after a wait holds back the next until it is answered. A full machine blocks a thread that long, as for the `ldconfig` that trio runs on import: 3 of 16 runs. That is [by design](../sleeps-and-waits.md), and harmless at a server that answers.
- **Fix:** A pass has no such timer. The agent asks the snapshot to wake a long pass, which it does only if that sleeps and is not waiting for its word. So waits for a core no longer count towards a pass's 10 s either. `SA_RESTART` was ruled out, since it would also restart the waits on locks that the tick has to break.
  The four tests that never answer a first call now make model calls, which no such wait holds back. With 70 ms of blocking put into it, the old form of one failed, and the new one passed.
- **Test:** `tests/early/test_unnoticed_forks.py`: an open in a pass does not fail.
- **Cost:** One message for each half second of a pass.
