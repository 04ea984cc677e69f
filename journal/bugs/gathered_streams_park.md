# Streams that threads were only gathering parked a resume

- **Found by:** A model that checked clients' records under faults
- **How it showed:** After a loss of all gateways, a run parked once for each open stream, though it had used none of their words.
- **Cause:** Two. A request inside a tool was put down to the main thread, so each stream in a tool counted as a consequence of the one
  before. And any side effect counted for every open stream, even one that had given the script nothing yet.
- **Fix:** A step belongs to the thread that runs its tool. A side effect notes which reads have given no body yet, and does not count for
  those of other threads. The gateway goes by its own count of side effects only if the script cannot tell.
- **Test:** `tests/faults/test_cut_short.py`: test_streams_that_threads_were_only_gathering_are_asked_again.
- **Cost:** One more entry in the trail for a side effect beside such reads. A side effect that used only the headers of another thread's
  stream parks as a difference on replay. After a first word the run still parks, since a plain variable may have carried that word.
