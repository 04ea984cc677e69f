# pyOpenSSL's errors had other words on replay

- **Found by:** A model that compared each HTTP client with plain Python
- **How it showed:** A script that printed a refused certificate's error parked. Its class was right.
- **Cause:** A socket's error was rebuilt from its number.
- **Fix:** The arguments of an error from the script's own transport are saved.
- **Test:** `tests/transport/test_as_the_client_would.py`: a TLS error with no number. The fix was also run on pyOpenSSL 26.
- **Cost:** None measured.
