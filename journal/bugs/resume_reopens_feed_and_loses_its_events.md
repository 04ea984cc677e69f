# A resume opened a feed anew, and lost its events

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** An MCP client gathered a job's 24 notices. After a local kill it published 9 of them, and after a gateway's death 12, with exit code 0.
- **Cause:** A stream was asked again unless the script had printed or acted since its first data. That suits a model, but a feed does not begin again.
- **Fix:** A lookup's `text/event-stream` with a saved event is not asked again if a side effect has followed its opening. A first version lacked that condition, and parked answers that were only being read whole. Replay gives what was saved, and parks if the script reads on.
- **Second fix:** A lookup's `text/event-stream` counts as read once the script has its head, so a later side effect is its consequence. A GET's `text/event-stream` that has given an event is never asked again. To judge the first by the key's write, in the gateway, parked plain chunked pages, as a tester showed.
- **Still open:** MCP's stream of notices is opened again if it has given none. To park there would park every resume of an MCP session over HTTP, whose stream is nearly always idle. A feed in another format is opened again too. To count every answer of no stated length was built and undone: it parked threads that were only downloading, which `tests/faults/test_cut_short.py` requires to resume unaided.
- **Test:** `tests/transport/test_feeds_and_tasks.py`: `test_a_resume_parks_rather_than_lose_a_feeds_events`, whose open cases are expected to fail.
- **Cost:** A stream of events that would have begun again from its start parks too. `settle --not-done` asks again.
