# A report was lost with a paused runner

- **Found by:** A model that tested moves and resumes
- **How it showed:** The run exited with 0, having written into its earlier attempt's folder.
- **Cause:** The new attempt got a spare path, and a replayed command named the old one.
- **Fix:** It ends the old attempt and takes the usual path.
- **Test:** `tests/runner/test_node.py`: the same path on another runner.
- **Cost:** Not measured.
