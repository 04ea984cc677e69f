# Smtp sock none after resume

- **Found by:** A model that tested the drivers
- **How it showed:** A script that checked `smtp.sock` skipped its mail.
- **Cause:** Replay left it None.
- **Fix:** It holds a stand-in that opens the session when used.
- **Test:** `tests/script/test_clients.py`: test_a_mail_session_that_replay_has_left_open_has_a_socket.
- **Cost:** None.
