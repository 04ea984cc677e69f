# The shadow sent calls that the script never made, in two tests

- **Found by:** `test_construct[sched_events]` and the driver `langchain_agent_memory`, each in about one run in eight under load
- **How it showed:** The server saw more calls than the script made. No result changed.
- **Cause:** Lambdas that differ only in their defaults shared a name in the shadow's notes, so a second pass counted each call
  twice. And a second snapshot could be taken as an agent's checkpointer used its pool, in a call that cannot be redone.
- **Fix:** A call's name covers its function's defaults. Inside a package, only a run's first snapshot is taken at a pool.
- **Test:** Those two.
- **Cost:** None measured by itself.
