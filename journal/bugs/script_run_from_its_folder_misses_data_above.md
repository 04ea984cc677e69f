# A script that is submitted from its own folder misses the data above it

- **Found by:** A model that tested the connectors
- **How it showed:** From `scripts/`, a script that globbed `../data/*.csv` found nothing on the cluster and exited with 0. So did one that named both a file beside it and `Path(__file__).parent.parent / "data"`.
- **Cause:** A run starts at the top of what is shipped. `projects._of_script` ships only the script's folder here, so that paths beside the script work.
- **Fix:** Open, and not tried. Shipping the project would break those paths, so a job needs a working folder of its own, which changes the protocol.
- **Test:** `tests/client/test_projects.py`. It is marked as expected to fail.
- **Cost:** None.
