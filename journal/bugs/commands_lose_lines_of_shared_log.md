# A resume loses lines of a log that several commands share

- **Found by:** A model that tested the core
- **How it showed:** Three `Popen`s had `stdout=log`, and the script waited for them. After a kill and a resume, the lines of two were gone from the file, and the run exited with 0.
  So it was with a thread pool, asyncio, a `TemporaryFile`, a command's background process, and a `Popen` that appended by name. A script's own line beside a `Popen` came twice.
- **Cause:** A command's end notes the whole file. Replay has each end at once, so it applied those notes in the order of the starts, and before the script's own writes that they held.
  It then took its copy for the truth, and overwrote the real file.
- **Fix:** `files/lent.py`. Each update has a rank, and an older one never has the last word. After an end that the script did not simply wait for, its next mark notes the whole file.
  A thread's `run` applies its update again at its turn. A mark leaves room for what a running process wrote. If replay's copy still disagrees with the real file, the run parks.
- **Test:** `tests/script/test_shared_logs.py`
- **Cost:** One more note for each `Popen` that is given a file. The copy is shared with the end's if the file has not changed.
- **Still open:** Threads and tasks have no marks. A crash among those that write to the file beside their `Popen`s parks, and a file with no name, which nothing can be compared with, gets a line twice.
  Applying the update again at the thread's `wait` would erase what it wrote between the end and that wait.
