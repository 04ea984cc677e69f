# A signal that the script has blocked kills it

- **Found by:** A model that compared scripts with commands against plain Python
- **How it showed:** A script that blocked `SIGTERM` for a critical section died in it, while a `Popen` ran.
- **Cause:** The kernel gave the signal to a thread of the runtime's.
- **Fix:** As for [`SIGPIPE`](default_sigpipe_kills_script.md).
- **Test:** `tests/script/test_plain_children.py`
- **Cost:** None more.
