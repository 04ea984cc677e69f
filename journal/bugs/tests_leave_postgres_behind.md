# Test runs left PostgreSQL servers behind

- **Found by:** A model that ran the tests in a loop.
- **How it showed:** Servers and their folders outlived the run.
- **Cause:** `pg_ctl` detaches a server, and only a fixture's teardown stopped it. A run that was killed had none, nor
  had a set-up that failed halfway.
- **Fix:** A small process waits on a pipe from the test, and stops the servers when it closes.
- **Test:** By hand, with `kill -9` of a process that held two servers.
- **Cost:** None.
