# A paused runner lets the server get twice its rate

- **Found by:** A model that tested the cluster
- **How it showed:** A fault campaign had 903 requests in a minute under `900rpm`, which was not traced. With a runner paused for 4 s just as the rate let its calls go, the server got 40 in a minute under `20rpm`.
- **Cause:** From reading: `Flight.send` dates a call's charge as it orders the runner to send. The runner sends when it wakes, and the next calls go 61 s after the order.
- **Fix:** **Still open,** and none was tried. The charge could be dated again when the runner is first heard from after the order.
- **Test:** `tests/reproductions/teams/paused_runner_passes_rate.py`. It showed the bug in 4 of 4 runs. It is not strict, since the pause has to begin about when the rate lets the calls go.
- **Cost:** None.
