# What a command printed just before a local kill was lost

- **Found by:** A model that tested commands
- **How it showed:** `echo result; kill -9 $PPID` printed its line in 4 of 30 runs.
- **Cause:** A thread of the script relays that output, and died with it.
- **Fix:** A waiting shell holds the relays' pipes through a socket, and empties them if the script dies. A relay also writes each piece before it records it. The line now came in 60 of 60 runs. A kill in the microseconds between a relay's read and its write can still lose a piece. `splice` would close that gap, but was ruled out: it fills a pipe with 16 short pieces, and fails on a file opened to append.
- **Test:** `tests/script/test_pipes.py`.
- **Cost:** One more process for a local run whose commands print.
