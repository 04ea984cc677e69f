# A `?key=` that names data was not compared

- **Found by:** A model that tested the connectors.
- **How it showed:** A resume that asked for another key got the first one's answer.
- **Cause:** Every `key` and `token` was taken for a credential, which may be rotated.
- **Fix:** A value that is short, or made of short words, is compared, unless it holds a secret variable.
  Comparing every other value would park a run whose key comes from a file. Earlier formats keep their rule.
- **Test:** `tests/transport/test_as_the_client_would.py`.
- **Cost:** A rotated key of under 16 characters from a file parks. Data that looks random is still not compared.
