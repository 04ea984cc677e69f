# A server's own faults were taken for the guesses'

- **Found by:** The test suite, by chance
- **How it showed:** A side effect that got a garbled answer parked its run. A read that timed out or was cut twice was sent a third time.
- **Cause:** Any broken connection beside one guess was blamed on it. Old guesses and refusals on a host's other routes earned a read more tries.
- **Fix:** A broken connection is blamed on guesses only in a stream of events. After one more try, only a read's own quota counts. A side effect's lost connection or bare 500 is blamed on them only if its own run has several at that host. **Still open** for one guess, or another run's: to blame those would park at every such error in a busy cluster.
- **Test:** `tests/session/test_blame.py`.
- **Cost:** None in speed.
