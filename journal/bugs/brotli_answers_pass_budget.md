# Answers in Brotli passed a budget

- **Found by:** A model that tested the operator's tools
- **How it showed:** A script that depended on `brotli` used 60,150 tokens under a budget of 10,000, and 4,170 were counted.
- **Cause:** Its client asked for that coding, which the gateway had no package to read. So each answer was charged as an estimate.
- **Fix:** The `cluster` extra has `cramjam`, with which a gateway reads such an answer at its end. Adding `brotli` was tried and undone: the clients of scripts that use the runner's packages
  then asked for it too, so a retry of an earlier run asked all its marked model calls again. Taking the coding out of the request would send other bytes than Python does.
- **Test:** `tests/session/test_charges.py`.
- **Cost:** One more package.
