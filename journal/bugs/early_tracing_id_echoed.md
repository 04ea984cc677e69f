# An early answer echoed the shadow's tracing id

- **Found by:** The project's own README admitted it, and had an expected failure for it.
- **How it showed:** A script that compared the echo with its own `traceparent` found another.
- **Cause:** Tracing ids are left out of a request's identity, or no traced call could start early.
- **Fix:** The gateway looks for the guess's ids in its answer, and treats one that has them as a failed guess
  (`gateway/echoes.py`). It then makes no more guesses for that tool in that attempt. Writing the script's id into the answer
  was dropped, as that would invent a response.
- **Test:** `tests/early/test_ids.py`.
- **Cost:** Traced calls to a server that echoes go in order, after one wasted round.
