# A resume repeated what `logging`'s network handlers had sent

- **Found by:** A model that tested the operator's tools.
- **How it showed:** An `HTTPHandler`'s alert arrived twice, and `verify` sent syslog lines again.
- **Cause:** The fence lets all of `logging` pass, for the sake of its files.
- **Fix:** `HTTPHandler`'s requests are counted before they go. Making each a step was tried first, but then the alert
  about an error parked the resume that got past the error.
  Lines for a log server are left out on replay, as telemetry is.
  A model that attacked the fix found that counting by function alone dropped another alert, so the message counts too.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** Each of `HTTPHandler`'s requests waits for a save.
