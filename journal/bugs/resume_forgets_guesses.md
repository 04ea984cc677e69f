# A local resume forgot its earlier guesses

- **Found by:** A model that tested the quota
- **How it showed:** A run that was killed and resumed at once got a 429 that its first attempt's guesses had earned.
- **Cause:** The account lived in the sidecar's memory. The timeline names no host, and lacks calls in flight.
- **Fix:** The run's folder has a file `guesses`, written before a guess leaves. The lookup is answered after the pause.
- **Test:** `tests/session/test_blame.py`, `test_a_local_resume_knows_of_its_earlier_guesses`.
- **Cost:** One unsynced append for each host in 3 s. For a minute a resume takes even used guesses for surplus.
