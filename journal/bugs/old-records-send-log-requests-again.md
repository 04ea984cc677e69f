# A record of 0.2.0 sent its log requests again

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The resume of a run that 0.2.0 had begun repeated what `logging`'s `HTTPHandler` had sent.
- **Cause:** Replay leaves out the requests that the record has a note of, and 0.2.0 made no such notes.
- **Fix:** For such a run, replay leaves out all of them. Nothing tells whether one after the last recorded step was sent, so that one goes.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** None.
