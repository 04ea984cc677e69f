# A server that admits only the gateways' addresses refused a runner's calls

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** The script got a 403 for a lookup that a gateway could have made.
- **Cause:** A gateway took a call over only if the runner could not connect.
- **Fix:** It does so after a 403 too.
- **Test:** `tests/runner/test_sender.py`.
- **Cost:** A true 403 is asked twice, and gateways then send that server's calls for 5 minutes.
