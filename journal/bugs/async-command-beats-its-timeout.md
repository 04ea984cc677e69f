# A replayed command beat a timeout that it had missed

- **Found by:** a model that compared threads' resumes with their first attempts
- **How it showed:** `asyncio.wait_for(child.communicate(), 0.3)` ran out in the run, and gave the command's output on a
  resume, 5 times of 5. Gathered commands ended in another order, and their lines interleaved otherwise.
- **Cause:** A replayed command has all its output at once, and nothing that an event loop heard from it had a place in the
  recorded order.
- **Fix:** Each piece of output, the end of each pipe and the exit are waits in the order, and replay cuts the output into
  the recorded pieces. Ordering the awaits (`readline`, `communicate`) was the first plan. It was dropped before it ran,
  since a timeout during the added wait would lose a line that had been read.
- **Test:** tests/script/test_order.py, "commands that tasks wait for" and "a command whose output came too late".
- **Cost:** One trail entry for each piece of output. Not timed by itself.
