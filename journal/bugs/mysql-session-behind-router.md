# A dead MySQL session behind a router kept its locks

- **Found by:** A model that read the earlier fixes
- **How it showed:** After a power cut the resume waited for its own old locks, and parked.
- **Cause:** The session was known by its id and the client's port, which a router changes.
- **Fix:** At login the server is asked which port it sees. That is not used if the router gives ids of its own, since it may
  then lend the session to another client.
- **Test:** `tests/script/test_databases.py`: a dead MySQL session behind a router.
- **Cost:** One query at each MySQL login.
