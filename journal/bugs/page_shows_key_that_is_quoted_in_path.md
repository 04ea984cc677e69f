# A percent-encoded key was shown

- **Found by:** A model that tested teams
- **How it showed:** It was on the web page and in `show --calls`.
- **Cause:** Only its exact value was hidden.
- **Fix:** Its escaped forms are hidden too.
- **Test:** `tests/script/test_escaped_secrets.py`.
- **Cost:** None measured.
