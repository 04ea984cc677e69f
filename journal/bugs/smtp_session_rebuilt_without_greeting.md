# Smtp session rebuilt without greeting

- **Found by:** A model that tested the connectors
- **How it showed:** A resume opens a mail session again without its greeting, so the next mail is refused and the run fails with no park. `sendmail` on a session with no login, a kill in a model call, and then `mail`, `rcpt` and `data` on that session.
- **Cause:** script/boundary/drivers/for_smtplib.py owes only the calls in `_OPENING`. The EHLO that `sendmail` sent by itself is not among them, and `mail` sends none. Likewise a `data` that was refused clears `envelope`, though the server keeps it (m_data_refused in load/mg.txt).
- **Fix:** A greeting that the library sent by itself is owed like any other, and an envelope outlasts a `data` that raised.
- **Test:** `tests/reproductions/clients/smtp_session_rebuilt_without_greeting.py`, and `tests/script/test_client_sessions.py`.
- **Cost:** None measured.
