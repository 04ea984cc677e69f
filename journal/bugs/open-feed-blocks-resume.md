# A local resume waited ten minutes for a feed that the killed script had open

- **Found by:** A model that tested the connectors
- **How it showed:** With MCP over SSE, it said that it was waiting for the run to end in another process.
- **Cause:** An unmarked GET is a side effect, whose end the helper process stayed to save.
- **Fix:** It hangs up on a GET's stream of events once that has been silent for 5 s, and saves what had come. At first that
  held for any GET of no stated length, and a model that attacked the fix found that a slow export then parked. Other streams
  are still waited for.
- **Test:** `tests/transport/test_giving_up.py`: a resume does not wait for the end of a silent feed.
- **Cost:** A new park if such a stream would have ended after a longer silence.
