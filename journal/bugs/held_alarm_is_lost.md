# An alarm that ran out during a long C call was never raised

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** With no fault, the script said that it was in time, and made a side effect that Python never reaches.
- **Cause:** A regression. The script went on while its timer asked the gateway about stalls, and cleared the timer first. An event loop's timeouts had the same flaw.
- **Fix:** The timer's thread waits for the answer, which is yes or the time still owed. `verify` answers the question too: it had reported it as a call with no result.
- **Test:** `tests/script/test_stalls.py`.
- **Cost:** A round trip before a timeout goes off.
