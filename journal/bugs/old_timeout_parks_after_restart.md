# After one real timeout, a restart of the gateways parked the next equal POST

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** A heartbeat timed out once at a slow server. Ten answers later the gateways were restarted, and the run parked.
- **Cause:** A regression. A request that was given up counted for two minutes, and any stall in that time was blamed for it.
- **Fix:** It does not count if a held timer had just gone off, nor once an equal request has been sent.
- **Test:** `tests/script/test_stalls.py`: test_an_equal_request_is_taken_for_a_retry_only_if_a_stall_explains_it.
- **Cost:** Nothing: no stall can have caused either retry. A stall between a real timeout of trio's or gevent's and its retry still parks.
