# A slow pass sent lookups that the script had already made

- **Found by:** A fault campaign on crowded cores
- **How it showed:** In one of 296 runs, with no crash, nine consumed lookups reached the server again up to 10 s later. Nobody used the answers.
- **Cause:** The script had counted a wait that its snapshot did not foresee, which changes the keys of later lookups. The pass that lagged behind proposed them under the old keys.
- **Fix:** Once the script has made a lookup after a wait, no equal one starts under a key from before any wait.
- **Test:** `tests/agent/test_lagging_passes.py`.
- **Cost:** None.
