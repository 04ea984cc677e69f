# A server's own faults were taken for the guesses'

- **Found by:** The test suite, by chance
- **How it showed:** A side effect that got a garbled answer parked its run. A read that timed out or was cut twice was sent a third time.
- **Cause:** Any broken connection beside one guess was blamed on it. Old guesses and refusals on a host's other routes earned a read more tries.
- **Fix:** A broken connection is blamed on guesses only in a stream of events. After one more try, only a read's own quota counts. **Still open:** a server that drops connections or answers 500 when it is full can fail a side effect because of guesses. A second attempt parked only if the side effect's own run had several guesses at that host. It was taken back, since it parked `tests/transport/test_differential.py` at faults that were the server's own. The two send the same bytes.
- **Test:** `tests/session/test_blame.py`, with expected failures for the open case.
- **Cost:** None in speed.
