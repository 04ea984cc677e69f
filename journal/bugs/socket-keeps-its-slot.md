# A tool that had used a socket kept its slot for 10 minutes

- **Found by:** The models that wrote the quota
- **How it showed:** It waited for an event that another thread would set after a request, and that request waited for the slot.
- **Cause:** Nothing said when a socket's work was over.
- **Fix:** The tool's sockets are followed. It is idle once they are closed, or after 30 s of waiting for a lock or a slot. So a socket after a request can take a slot too.
- **Test:** `tests/script/test_slots.py`: "with a socket open", "a request, then a socket", and two tests that were expected to fail.
- **Cost:** A later send on a socket that stayed open through such a wait has no slot.
