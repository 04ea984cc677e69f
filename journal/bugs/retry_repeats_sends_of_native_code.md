# A retry repeated the sends of C code

- **Found by:** A model that tested the connectors
- **How it showed:** A script asked a model and uploaded by obstore for each item, and raised. Its unedited retry uploaded the finished items again, and exited with 0.
- **Cause:** A retry replays nothing, so its first call ended the fence. The tracer stayed only for files.
- **Fix:** The tracer also judges C code's sends and programs until the retry has got further than the earlier run, or to its end if that run was seen to send from C. One settlement, or `--repeat-effects`, allows them all.
- **Test:** `tests/client/test_retry_sends.py`.
- **Cost:** Every retry is traced for that long, and parks once at a native client even if that only reads.
- **Still open:** An edit can add calls before a send whose connection no step saw open. Its test is expected to fail. C code's signals and bare forks are not judged, since the shadow's look alike. Tracing every retry to its end would close the first, but would park retries at clients that the earlier run never reached.
