# LangGraph with a SQLite checkpointer parked on a resume

- **Found by:** A model that tested the connectors
- **How it showed:** After a plain kill, a graph that streams messages parked for good, "from another thread than before". One
  that does not stream parked at times, over its database.
- **Cause:** A job is named by its number among its maker's. LangGraph also submits jobs that only wait, as many as timing calls
  for. And it saves a node's writes from a done-callback, which the worker runs live, but the main thread runs on replay, where
  the job has already ended. Mending the first alone left every resume parked over the database.
- **Fix:** Each function of a library numbers its jobs apart. A job that a library's done-callback submits is named after that
  callback's future. Records of 0.2.0 keep their names.
- **Test:** `tests/script/test_library_jobs.py`. With LangGraph itself, 6 of 6 resumes finished, where 11 of 11 that streamed had
  parked.
- **Cost:** A look at a few frames for each job. If a library is upgraded before a resume and has renamed the function that
  submits, the run may park.
