# A lookup overtook a database lock that a tool with `writes=` took

- **Found by:** A model that tested the connectors
- **How it showed:** A counter was read during the model call before the lock, and an update was lost.
- **Cause:** A statement that is no side effect set no fence, and in a side-effect tool it did not count as a wait either.
- **Fix:** Any call of a driver in such a tool holds back every later lookup, as the docs said.
- **Test:** `tests/early/test_stale_lookups.py`: a lookup is not older than a read of a database before it.
- **Cost:** Lost overlap after such a tool.
