# A large early download was cut short and taken for whole

- **Found by:** A model that tested the quotas
- **How it showed:** A script counted too few rows, with no fault and no error.
- **Cause:** The gateway stopped reading a large guess while it had no lane. The server hung up on the stalled reader,
  and a body with no stated length ends that way.
- **Fix:** A guess with no stated length is never left half read. It is dropped, and asked again later.
- **Test:** `tests/session/test_providers.py`: a large guess of unknown length.
- **Cost:** Such a download loses its head start when lanes are short.
