# A script that always died at one point was never given up on

- **Found by:** A model that wrote scripts for the known issues; a model that tested the quota
- **How it showed:** It killed all four runners, or was started 100 times.
- **Cause:** Every attempt adds notes to the trail, and any entry counted as progress.
- **Fix:** `gateway/steps.py` counts steps and their ends.
- **Test:** `tests/protocol/test_late.py`: test_notes_that_every_attempt_adds_are_no_progress;
  `tests/queueing/test_witness.py`.
- **Cost:** The gateway decodes each step.
