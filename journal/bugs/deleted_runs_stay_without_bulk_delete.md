# Nothing was deleted at a server without the bulk call

- **Found by:** A model that tested outside servers and libraries.
- **How it showed:** `delete` succeeded, and the objects stayed.
- **Cause:** The client sent even one name by that call.
- **Fix:** Objects are deleted one by one, several at once.
- **Test:** `tests/cluster/test_bucket_client.py`.
- **Cost:** One request for each object, as when it was written.
