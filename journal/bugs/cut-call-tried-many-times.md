# A GET that its server always cuts was sent 14 times or more

- **Found by:** A model that tested the connectors
- **How it showed:** A script with five such GETs took 40 s, where Python took 1 s and sent each once.
- **Cause:** The failures counted as strain, under which a call beside guesses gets 12 more tries. Guesses were let go 0.1 s after
  each try was sent, so every try had one beside it.
- **Fix:** Under strain, the third resend waits until guesses have been gone for 2 s, and they stay stopped while it is out. If it
  fails, that is the call's result. A lower cap on tries would have shown the script failures that guesses caused. Beside another
  gateway's guesses the cap of 12 still holds, since its signal does not say when they ended.
- **Test:** `tests/session/test_providers.py`: calls that their server always cuts. They took 218 s and up to 37 tries, and now
  take 7 s and 5.
- **Cost:** A call that fails three times at a strained provider waits 2.25 s for its next try, not 0.4 s.
