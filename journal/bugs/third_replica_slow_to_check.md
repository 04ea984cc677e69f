# A replica was copied whole because another was slow to check its disk

- **Found by:** A model that read the code behind a test that had failed once.
- **How it showed:** Not seen. Sixteen runs of that test under a load of up to 113 on 32 cores all rewound.
- **Cause:** A rewind waits 10 s for the third replica to be trusted, and that now includes reading its whole disk.
- **Fix:** The wait does not count while the third says that it is checking.
- **Test:** `tests/cluster/test_start_gate.py`.
- **Cost:** None.
