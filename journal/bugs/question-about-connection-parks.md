# Closing an aiohttp session before its response parked the resume

- **Found by:** A model that compared each HTTP client with plain Python
- **How it showed:** The run was said to have used a raw socket. So was one that asked any client for its server's address.
- **Cause:** aiohttp asks for the TLS context as it closes, and each such question opened a connection that counted as the
  script's.
- **Fix:** The context is given with no connection. One that is opened only to answer a question is the transport's.
- **Test:** `tests/transport/test_as_the_client_would.py`: a question about a response's connection.
- **Cost:** None measured.
