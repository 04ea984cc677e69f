# Answers in Brotli passed a budget

- **Found by:** A model that tested the operator's tools
- **How it showed:** A script that depended on `brotli` used 60,150 tokens under a budget of 10,000, and 4,170 were counted.
- **Cause:** Its client asked for that coding, which the gateway had no package to read. So each answer was charged as an estimate.
- **Fix:** The `cluster` extra has `brotli`. Taking the coding out of the request was not chosen, since the script would then send other bytes than under Python.
- **Test:** `tests/session/test_charges.py`.
- **Cost:** One more package. A script that uses the runner's own packages now asks for Brotli too, as it would under that Python.
