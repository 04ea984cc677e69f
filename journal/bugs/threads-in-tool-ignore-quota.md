# Requests from a tool's own threads ignored its quota

- **Found by:** a model that tested the core
- **How it showed:** A tool that voted through a pool put 7 requests at a server with a quota of 2.
- **Cause:** A request took its quota only from the tool on its own thread.
- **Fix:** It takes that of the tool for which its thread works.
- **Test:** tests/script/test_slots.py, "a tool's own threads".
- **Cost:** Such requests now wait for slots.
