# Equal calls to two servers or accounts changed places on replay

- **Found by:** A model that tested the connectors
- **How it showed:** A loop over a set of Redis clients paid twice on some shards and never on others.
- **Cause:** A call is compared without its address or credential, so that those may change.
- **Fix:** A digest of each is noted. A resume parks if a step has another one while the old one is still in use. Parking on
  any change would forbid a failover, and parking on any recorded one would catch a token that had been renewed. Threads are
  left out, since they may share keys in any order.
- **Test:** `tests/script/test_clients.py` and `tests/transport/test_as_the_client_would.py`: equal calls do not change
  places.
- **Cost:** One digest for each call, and one entry for each that is not to the usual target.
