# `cluster up --quota` dropped saved rates

- **Found by:** A model that read the commands.
- **How it showed:** After `--quota model=16,600rpm`, a later `--quota model=32` removed the limit by the minute with no
  word.
- **Cause:** The option replaced the whole quota.
- **Fix:** It replaces only the limits that it names.
- **Test:** `tests/cluster/test_config.py`.
- **Cost:** A limit is removed by editing `cluster.toml`.
