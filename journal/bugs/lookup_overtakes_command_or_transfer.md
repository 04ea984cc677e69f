# A lookup overtook a write by a command, by pycurl or by uvloop

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** `curl` in a tool with `writes=`, or a pycurl transfer outside any tool, was followed by a read of the
  old value.
- **Cause:** Commands were left out of the rule for sockets. pycurl's adapter told the fence, and counted no write. uvloop
  connects from C.
- **Fix:** A command counts as a socket does, and so does an announced transfer, also by `CurlMulti`. uvloop counts as a
  native client.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Lookups wait for a command in a tool with `writes=`, and go in order under uvloop. Model calls still overlap.
