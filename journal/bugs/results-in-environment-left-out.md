# Results in a folder that looked like a Python environment were left out

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A cluster run made an environment in `work/`, wrote `work/results.json`, and exited with 0. The file was gone.
- **Cause:** The whole folder counted as something that can be installed again.
- **Fix:** Only `lib/python*`, the files that venv makes, and those in the lists of pip and conda are left out.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** Reading the environment's lists at the end of a run. What other installers put there is now kept, and counts against the limits.
