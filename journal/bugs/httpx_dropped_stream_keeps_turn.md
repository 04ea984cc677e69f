# A dropped httpx stream kept its place in the pool

- **Found by:** A model that tested the SDKs
- **How it showed:** Request 101 and all after it failed.
- **Cause:** httpcore closes a stream whose iterator is dropped. The stand-in did not.
- **Fix:** It does.
- **Test:** `tests/transport/test_giving_up.py`: a stream that is dropped frees its place.
- **Cost:** None measured.
