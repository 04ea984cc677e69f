# A callback went to another spelling of its address

- **Found by:** A model that checked our use of other software
- **How it showed:** A receiver that had signed the address refused every try.
- **Cause:** The HTTP client normalised escapes.
- **Fix:** An address in ASCII is sent as it is.
- **Test:** `tests/web/test_callbacks.py`: test_an_address_is_used_as_it_was_written.
- **Cost:** None measured.
