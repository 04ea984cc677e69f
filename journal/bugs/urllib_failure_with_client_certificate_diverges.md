# A failed urllib request with a client certificate diverges on replay

- **Found by:** A model that tested the connectors
- **How it showed:** In a run with any route mark, `urlopen` with a client certificate failed to connect or to verify. The resume parked as diverged, with no way on.
- **Cause:** Replay makes the failure again below the library. That went through the hook for raw sockets, which overlooks the script's own transport and so had not seen it in the run.
- **Fix:** `FakeSocket.retell` counts as the script's own transport if that had met the failure.
- **Test:** `tests/transport/test_own_failures.py`.
- **Cost:** None.
