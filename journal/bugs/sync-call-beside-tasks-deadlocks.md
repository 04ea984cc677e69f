# A sync call beside waiting tasks hung, and so did quotas that nest both ways

- **Found by:** a model that tested the core
- **How it showed:** No request was sent.
- **Cause:** Slots were granted to tasks whose loop was blocked by the call that needed one. With two quotas, each tool held
  one while it waited for the other.
- **Fix:** No call waits behind one of the same script that has sent nothing and is of lower rank: see journal/slots.md.
- **Test:** tests/script/test_slots.py, "beside tasks that have yet to begin" and "in two quotas that nest both ways".
- **Cost:** None measured by itself.
