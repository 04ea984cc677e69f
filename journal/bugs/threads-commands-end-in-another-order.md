# Threads that waited for commands went on in another order

- **Found by:** a model that compared threads' resumes with their first attempts
- **How it showed:** Five pool jobs that each called `Popen.communicate()` and appended to a list gave another list on a
  resume, 5 times of 5.
- **Cause:** `subprocess.run` was a step with a place in the order, but the waits of a `Popen` were not.
- **Fix:** The script's `wait`, `communicate` and the end of its `with` block are waits in the order.
- **Test:** tests/script/test_order.py, "commands that threads wait for".
- **Cost:** One trail entry for each wait, only among threads.
