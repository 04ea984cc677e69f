# A variable in the shell sent sealed runs to another server

- **Found by:** A model that tested outside servers and libraries.
- **How it showed:** With `AWS_ENDPOINT_URL_S3` set, the named bucket stayed empty, and runs were unreadable after a restart without it.
- **Cause:** The bucket's client reads every `AWS_*` variable, and that one outranks its arguments.
- **Fix:** They are hidden while the client is made.
- **Test:** `tests/cluster/test_bucket_client.py`.
- **Cost:** None.
