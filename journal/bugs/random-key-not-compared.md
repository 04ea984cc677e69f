# A resume gave the answer for one key to a request for another

- **Found by:** A model that read the earlier fixes
- **How it showed:** With `?key=` and a UUID, or with a header such as `X-Partition-Key`, a script that asked for another
  value after a crash got the first one's answer.
- **Cause:** Such values were left out of the comparison by their names, so that credentials can be rotated.
- **Fix:** Their digests are saved beside the step. A new value is accepted if it is in a secret variable or a credential
  file that the script has read, or has the form of a JSON web token or a Google key. Any other parks, and one settlement
  accepts it for all requests. Deciding by the source in both attempts was rejected: replay skips tools, and so some of the
  files that the run had read.
- **Test:** `tests/transport/test_as_the_client_would.py`: a resume that asks for another key parks.
- **Cost:** A key that is edited in the script's own text now takes a settlement.
