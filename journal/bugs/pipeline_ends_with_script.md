# A pipeline ended with the script

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** Its output file stayed empty.
- **Cause:** Its pipe was relayed by the script's threads.
- **Fix:** As the script ends, `cat` takes their place. A first version lost 37 KB when a thread went on filling the
  pipe that had been enlarged for its last write.
- **Test:** `tests/early/test_pipelines.py`.
- **Cost:** Two small processes for each pipe left open.
