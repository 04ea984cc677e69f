# A paused runner let the server get twice its rate

- **Found by:** A model that tested the cluster
- **How it showed:** A fault campaign had 903 requests in a minute under `900rpm`, which was not traced. With a runner paused for 4 s just as the rate let its calls go, the server got 40 in a minute under `20rpm`.
- **Cause:** A call's minute began when it was let go. A runner that was paused, or any node that was slow to connect, wrote the request later.
- **Fix:** A request that a node sends counts without end until it has been written, and for 61 s from then. A runner says so with `Left`. For a runner of an earlier release, the answer's first part shows it.
  **Still open** for a tool with its own socket or command, whose write no node sees. Only its end shows that it has sent, and to count from then would take a third of the rate from calls of 30 s.
- **Test:** `tests/session/test_late_requests.py`, on a virtual clock. It replaces the script that paused a real runner, whose result depended on the machine's speed.
- **Cost:** One more message for each call under a rate.
