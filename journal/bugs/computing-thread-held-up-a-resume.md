# A thread that computed held up a resume for over a minute

- **Found by:** A sweep of scripts with queues, killed at random moments
- **How it showed:** Beside a thread that never blocks, a resume stood still for 90 s or more before its first new call.
- **Cause:** Before the tracer is lifted, replay looks up to 500 times whether the other threads have blocked. That was meant to
  take a second, but each of a look's system calls had to wait 5 ms for the interpreter.
- **Fix:** It also stops looking after 5 s.
- **Test:** `tests/script/test_order.py`, "a thread that computes as replay ends".
- **Cost:** None.
