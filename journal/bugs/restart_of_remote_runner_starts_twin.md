# `restart` and `remove` ignored that a runner was on another machine

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Both exited with 0 and left it running, and `restart` started a second one here.
- **Cause:** Only `stop` checked where a node belongs.
- **Fix:** `start`, `stop` and `restart` share that check. `remove` refuses while such a node still answers.
- **Test:** `tests/cluster/test_config.py`.
- **Cost:** None.
