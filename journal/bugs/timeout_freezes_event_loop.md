# A timeout that ran out during a stall froze its event loop

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** A websocket missed its pings in a 7 s stall of the store, and the run failed.
- **Cause:** A regression. The loop waited for the gateway's word without limit.
- **Fix:** It waits for a second, and after that looks between its other tasks.
- **Test:** `tests/script/test_stalls.py`: test_a_loop_goes_on_while_the_gateway_is_silent.
- **Cost:** If the word takes over a second, a task can go past its timeout meanwhile.
