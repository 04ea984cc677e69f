# A request to AWS was made again with the time of the crash

- **Found by:** A model that tested the connectors
- **How it showed:** S3 refused it, and no resume got past the refusal.
- **Cause:** botocore signed it with a replayed clock.
- **Fix:** Its signing reads the real clock. A signed URL is data, and keeps the recorded one. Other signers still get
  the replayed clock.
- **Test:** `tests/transport/test_as_the_client_would.py`: an AWS signature has the time of the attempt that sends it.
- **Cost:** None measured.
