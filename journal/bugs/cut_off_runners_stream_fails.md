# A stream's failure reached the script though its runner had been cut off

- **Found by:** A model that looked for the cause of one `ReadTimeout` in a fault campaign
- **How it showed:** From reading, and in a test of the gateway's session. The campaign's record was not at hand, so that timeout may have had another cause.
- **Cause:** A gateway takes no timeout or broken connection for a result if the runner has been silent since it began the try. But a new link knew of no silence, and an adopted try counted from its adoption.
- **Fix:** The time before a link opened counts as a silence, and an adopted try keeps its age. The script starts again, as for any cut stream.
- **Test:** `tests/session/test_late_requests.py`.
- **Cost:** If a server breaks a printed stream that has outlived its runner's link, the run parks where the script would have had the error.
