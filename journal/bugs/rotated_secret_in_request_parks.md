# Rotating a secret that was sent in a body or a path parked the run

- **Found by:** A model that tested the connectors
- **How it showed:** The resume parked at an OAuth request, with nothing to settle.
- **Cause:** Only headers and a few parameters were left out of the comparison.
- **Fix:** A secret variable's value is compared by the variable's name. Runs of earlier releases go on comparing
  values.
- **Test:** `tests/transport/test_as_the_client_would.py`: a secret in a body or a path may be rotated.
- **Cost:** None measured.
