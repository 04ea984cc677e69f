# An answer in an encoding that the client never asked for parked the resume

- **Found by:** A suspicion of a model that tested the clients
- **How it showed:** The park said to install a package that the first attempt had not used.
- **Cause:** Replay took any such answer for a sign that the package had gone.
- **Fix:** The run notes that it had not asked either.
- **Test:** `tests/transport/test_as_the_client_would.py`: an encoding that the client never asked for.
- **Cost:** None measured.
