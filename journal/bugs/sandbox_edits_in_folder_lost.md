# A sandbox's edits in the run's folder were lost

- **Found by:** A model that tested moves and resumes
- **How it showed:** A local server changed the folder on request. A move undid that, and the run exited with 0.
- **Cause:** Changes were saved only after commands.
- **Fix:** [Checkpoints](../folder-checkpoints.md) are taken around every side effect.
- **Test:** None of its own. Its reproduction passes on a real cluster.
- **Cost:** Not measured.
