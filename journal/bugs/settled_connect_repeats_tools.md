# Settled connect repeats tools

- **Found by:** A model that tested the drivers
- **How it showed:** Settling a socket's connect repeated every tool that had sent on it.
- **Cause:** Only a tool's own sockets told of later sends.
- **Fix:** Any socket tells of those made in a tool.
- **Test:** `tests/script/test_clients.py`: test_settling_a_connection_does_not_repeat_the_tools_that_sent_on_it.
- **Cost:** Such a socket's class is a subclass.
