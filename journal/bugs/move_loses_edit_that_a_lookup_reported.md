# A move loses a server's edit that a lookup had reported

- **Found by:** A model that read the code
- **How it showed:** A server was set to work in the run's folder, and a lookup said that it was done. After a move its edit was missing.
- **Cause:** A lookup's end took a checkpoint only within a share of the run's time.
- **Fix:** Once a run has made a side effect, each call's end takes one. An edit after the last checkpoint is still lost, which is open. It exists only on the lost disk, and nothing tells the run that a server has its folder's path. To park for that would park every moved run with a side effect.
- **Test:** `tests/programs/test_moved_programs.py`, which also has the open case.
- **Cost:** A listing of the folder at each call's end.
