# Lookups were answered from before a loop that polled a database

- **Found by:** A model that tested the clients.
- **How it showed:** After 1.5 s of `while not r.get('done')`, the reports were the old ones.
- **Cause:** A driver's read was neither a write nor a wait, unless one took 50 ms.
- **Fix:** Every read that a driver, a socket or a command makes live is a wait, as even the first may say that something is
  ready. One in a model's tool or a closed tool is not.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** The first lookup after such a read does not start early.
