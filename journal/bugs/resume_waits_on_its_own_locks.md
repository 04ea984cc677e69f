# Resume waits on its own locks

- **Found by:** A model that checked a record of clients' requests
- **How it showed:** After a power cut, the resume waited two hours for its own dead session.
- **Cause:** The server had heard of no close.
- **Fix:** Each login's backend, port and time are saved, and a resume ends the sessions that match the first and one other.
- **Test:** `tests/script/test_databases.py`:
  test_a_resume_ends_the_session_of_an_attempt_whose_connection_was_never_closed.
- **Cost:** An entry for each login. MySQL does not tell a session's age, so there a router that changes the port defeats it.
