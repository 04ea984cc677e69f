# Shutting down a response's socket did not end its stream

- **Found by:** A model that compared each HTTP client with plain Python
- **How it showed:** With no crash, a reader hung after urllib3's `response.shutdown()`. Docker's SDK closes its streams
  alike.
- **Cause:** The call went to no socket, or to a new one.
- **Fix:** It hangs up, and the reader gets an end of file.
- **Test:** `tests/transport/test_giving_up.py`: shutting down a response's socket.
- **Cost:** None measured.
