# Threads behind a condition resumed in another order, and parked for good

- **Found by:** a model that stopped threaded scripts at random moments
- **How it showed:** A pool throttled by a hand-made `Condition` diverged on 2 or 3 resumes of 6.
- **Cause:** The script's plain locks had a place in the order, but a condition's lock did not.
- **Fix:** Entering the script's own condition, and waking in it, take its lock in the recorded order. The same script then
  resumed 10 times of 10.
- **Test:** tests/script/test_order.py, "threads that race for a condition's lock".
- **Cost:** One trail entry for each taking, among threads.
