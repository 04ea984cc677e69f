# Any file named certifi/cacert.pem stood for the installed one

- **Found by:** A model that tested the SDKs
- **How it showed:** A server that the script did not trust got its request, and an appended root was ignored.
- **Cause:** The bundle was known by the end of its path.
- **Fix:** Only the installed file, unchanged since the start, goes by name. Any other goes by content.
- **Test:** `tests/transport/test_as_the_client_would.py`: a bundle with certifi's name counts by its content.
- **Cost:** Each request with such a bundle carries about 220 KB to the gateway.
