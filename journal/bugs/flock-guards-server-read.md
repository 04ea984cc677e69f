# What a lost `flock` guarded on a server was not checked

- **Found by:** A model that tested the connectors
- **How it showed:** Two workers added to a counter in Redis under a file's lock. One was killed and resumed, and an update was
  lost.
- **Cause:** Only files that were read under the lock were checked.
- **Fix:** A resume parks if a lookup or a client's read was made under a lock that the script had waited for. A lock taken with
  `LOCK_NB` is left out, since that is how a script keeps a second copy of itself from starting. Nothing shows whether another
  process has held a lock since.
- **Test:** `tests/script/test_clients.py`: what was read from a server under a lost file lock.
- **Cost:** A new park, if a script is killed under such a lock after such a read.
