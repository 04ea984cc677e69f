# A stream that was held back ran out the script's timer for its first byte

- **Found by:** The project's own documents admitted it
- **How it showed:** Under `asyncio.timeout(0.2)`, at a server that began at once, three of four streams were taken for stalled. Python had none.
- **Cause:** The gateway keeps a guess's start back for 0.25 s at least, and for up to 30 s after another stream has broken. The script's timers counted that.
- **Fix:** What it adds to the server's own time counts as a wait for a slot does, so the timers leave it out.
  **Still open** for a script that times the first byte by the clock. Under a quota or on a cluster, the check of deadlines is told of the longer hold, which was not tried.
  Without the hold, guesses that fail together would [park runs](../only-whole-successes.md#streams) that now go on.
- **Test:** `tests/session/test_first_bytes.py`. The script above now prints what Python does.
- **Cost:** None.
