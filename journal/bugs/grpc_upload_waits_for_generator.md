# A failed gRPC upload raises only once its generator stops waiting (open)

- **Found by:** A model that tested the connectors
- **How it showed:** The error came after the generator's own wait had run out. Python raises it at once.
- **Cause:** The generator runs on the calling thread, so that its steps have their place in the record.
- **Fix:** Drawing each request on a new thread was built and dropped. The error then came in time, and the tests of uploads passed. But the resume of an earlier record sent the generator's POST again. And if a generator acted after its call had failed, the resume had not ended after 40 s. Both need a new form of record.
- **Test:** `tests/script/test_clients.py`, marked as expected to fail.
- **Cost:** None.
