# The store elected no primary if the last one died just after another replica's rewind

- **Found by:** A model that tested the cluster under faults.
- **How it showed:** All three store nodes ran, and waited for a primary for ever.
- **Cause:** The rewound replica needed more log to become consistent, so it never answered, and the gate waits for every used disk. It should have counted as broken after 15 s without progress, but its own lines of log counted as progress.
- **Fix:** Progress is another file of log, another open file, or a whole page written.
- **Test:** `tests/cluster/test_start_gate.py`.
- **Cost:** Nothing: the rules of the gate are the same. Such an election takes 15 s longer than others.
