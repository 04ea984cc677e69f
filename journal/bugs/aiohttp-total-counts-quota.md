# A wait for a slot counted against aiohttp's total timeout

- **Found by:** A model that attacked the fixes, as a lead
- **How it showed:** Requests that queued under a quota timed out, where Python sent them all at once.
- **Cause:** aiohttp's timer starts before the request reaches the gateway. Other clients' timeouts start when it leaves.
- **Fix:** When the timer runs out, it asks the gateway how long that request waited there, and runs for so much longer. A wait
  for the connector's pool counts too, as far as the requests that held its places were delayed. At first any call's delay excused
  all of that wait, and a model that attacked the fix found that a websocket's timeout then never came. The first version also
  raised in the shadow, so that no aiohttp request started early. Holding every timer while any call is queued would hang a script
  whose own stuck request has the slot. The longest such delay is saved, so that a replayed answer can wait its turn. A timer of
  the script's own, such as `wait_for`, may cover any number of requests, and is left alone.
  Only the last 256 requests in a pool are remembered, and a longer wait is excused in the same proportion.
- **Test:** `tests/transport/test_giving_up.py`: a wait for a slot, and a request that had its slot.
  `tests/transport/test_scripts.py`: requests with a total timeout start early.
- **Cost:** One question for each timer that runs out.
