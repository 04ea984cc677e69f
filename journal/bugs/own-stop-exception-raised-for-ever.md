# A handler's own exception was raised again by every resume

- **Found by:** A model that tested the core
- **How it showed:** A SIGTERM handler raised `Shutdown`. Each resume died of it at the same call.
- **Cause:** Only `KeyboardInterrupt` and `SystemExit` counted as a stop.
- **Fix:** Any exception from the handler of SIGINT or SIGTERM does.
- **Test:** `tests/script/test_last_words.py`: test_the_scripts_own_exception_from_a_stops_handler_is_not_raised_again.
- **Cost:** Nothing.
