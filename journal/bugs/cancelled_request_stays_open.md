# A cancelled long poll swallowed a queue's next job

- **Found by:** A model that tested the SDKs, and a model that tested the clients
- **How it showed:** The server saw no hang-up, and gave a job to a poll that nobody read. A side effect that was
  cancelled in the queue for its quota was sent later.
- **Cause:** The gateway kept every unanswered side effect for a resume, and a task's cancellation waited behind its
  thread's blocking read.
- **Fix:** The task tells the gateway itself, which hangs up once the script has gone on. See [giving
  up](../giving-up.md).
- **Test:** `tests/transport/test_giving_up.py`: a cancelled request reaches its server as a hang-up; one that is
  cancelled in the queue is never sent.
- **Cost:** None measured.
