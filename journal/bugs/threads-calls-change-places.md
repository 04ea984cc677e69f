# A thread's equal calls to two servers or accounts changed places on replay

- **Found by:** A model that tested the connectors
- **How it showed:** A thread that looped over a set of clients paid twice at one and never at another. So did `redis.asyncio`.
- **Cause:** Only the main thread's targets were noted, since threads may share out a pool of keys in any way.
- **Fix:** Theirs are noted too, and a resume parks if a call has another target while an equal call uses the old one. Calls that
  differ may still swap keys.
- **Test:** `tests/transport/test_as_the_client_would.py` and `tests/script/test_clients.py`: equal calls of a thread or task.
- **Cost:** An entry for each such call that is not to the usual target. A new park if equal requests share a pool of keys in
  another order.
