# No resume worked after a stop in `pool.map`

- **Found by:** A model that tested resuming
- **How it showed:** Replay waited a minute for a cancellation, and parked.
- **Cause:** The cancellations were recorded, though the interruption is forgotten.
- **Fix:** None is recorded once a signal's handler has raised. Testing for `KeyboardInterrupt` missed `GeneratorExit`
  and `SystemExit`.
- **Test:** `tests/script/test_files_proof.py`: test_a_script_that_ctrl_c_has_stopped_ends_as_one_plain_run.
- **Cost:** None measured by itself.
