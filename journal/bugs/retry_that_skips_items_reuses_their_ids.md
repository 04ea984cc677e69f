# A retry whose edit left finished items out gave their ids to the others

- **Found by:** A model that tested the connectors
- **How it showed:** A script stored each report under a `uuid4`. With the finished items taken off its list, `retry --repeat-effects` overwrote their reports, and exited with 0.
- **Cause:** The nth draw is the same in both runs. It comes before any sign of which item it is for, and an edited body for the same item looks the same from outside, so it cannot be drawn apart.
- **Fix:** Once the script's own code has drawn from `uuid`, `secrets`, `os.urandom` or an unseeded `random`, the retry parks once, also under `--repeat-effects`. It does so before a side effect that equals no earlier one while
  earlier ones are still to come, and before it adds to or edits a file or database of the earlier run. Nothing is searched, so the id's form does not matter.
  A file that is replaced whole parks it only if its path holds an end of such a UUID or token, since most scripts rewrite some report.
- **Test:** `tests/client/test_retry_sends.py`, `tests/client/test_retry_names.py`.
- **Cost:** One more settlement for a script that draws anything and rightly keeps its ids. A retry of a script that names its files by `uuid4` parks even with no edit, since its list of items may have changed.
- **Replaced:** A search of requests for hex ids, which missed commands, statements, files, streamed bodies and other forms.
- **Still open:** A replaced file whose name comes from `random`, or is computed from an id. Only a park at every replaced file could cover that, and [it stopped 8 of 31 tests](../retry-proves-or-parks.md#what-failed) when tried for all scripts.
  Draws by libraries, numpy's too, do not count, since most SDKs draw for each request.
