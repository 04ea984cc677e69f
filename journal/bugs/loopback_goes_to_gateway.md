# A request for the runner's loopback went to the gateway's

- **Found by:** A model that tested the operator's tools, and the model that fixed it
- **How it showed:** On a cluster of several machines, a POST to an alias of `localhost` reached a server on the gateway's machine. Early
  lookups went there even with `localhost` itself.
- **Cause:** Only the URL's text was looked at, and guesses were held back only after a run had moved to a gateway on another machine.
- **Fix:** The runner decides for every request and guess that it passes to such a gateway. It knows the names in `/etc/hosts`, its own name,
  and each way to write the address. DNS is not asked, since a runner may have none and would wait for it once for each host.
- **Test:** `tests/runner/test_loopback.py`. A name that only DNS knows is an expected failure there.
- **Cost:** Such lookups do not start early.
