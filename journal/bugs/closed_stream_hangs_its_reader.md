# Closing a stream did not wake its reader

- **Found by:** A model that tested the SDKs
- **How it showed:** A watchdog closed a stream, and the script hung. Closing the httpx client did not stop it either.
- **Cause:** Closing dropped the inbox on which the reader was waiting. A pool did not know of responses that the
  gateway carried.
- **Fix:** The reader is woken with the error of a closed socket, and a pool closes its open responses.
- **Test:** `tests/transport/test_giving_up.py`: closing a stream wakes its reader.
- **Cost:** None measured.
