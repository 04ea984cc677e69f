# Smtp subclass loses state

- **Found by:** A model that tested the connectors
- **How it showed:** Replay leaves out the script's own methods of an `smtplib.SMTP` subclass, with no doubt, so a resume reports mails as never sent. A subclass that overrides `data` (or `getreply`, `rcpt`, `_print_debug`) to keep the server's queue id, which `sendmail` does not return. Then a kill in a later model call.
- **Cause:** script/boundary/drivers/for_smtplib.py records `sendmail` as one call on the base class. The overrides that it calls run inside that call, and nothing watches them: `Call.converts` is False, and `find_code` knows only registered converters. The library's own `smtp.user`, which `login` sets, is missing too: `sendmail(smtp.user, ...)` dies on a resume (m_user in load/mg2.txt).
- **Fix:** Replay parks before it leaves out a call whose code can reach one of the script's own methods, for a Redis client too. A replayed `login` sets `user` and `password`.
- **Test:** `tests/reproductions/clients/smtp_subclass_loses_state.py`, and `tests/script/test_client_sessions.py`.
- **Cost:** Such a resume parks, and `settle --not-done` goes on.
