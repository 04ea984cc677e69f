# `os.waitid` failed on replay, and `os.wait` gave children in another order

- **Found by:** A model that attacked the fixes
- **How it showed:** A resume parked at `os.waitid`, which was given the id of the earlier attempt's child. A script
  that collected several children by `os.wait` got them in the order of their starts.
- **Cause:** `os.waitid` had no stand-in. Replayed children all end at once, and nothing noted which had ended first.
- **Fix:** All five waits share one path. A blocking wait for any child notes the one that it got, and replay waits for
  that one. A wait with `WNOHANG` for any child is not noted: it is mostly made by a `SIGCHLD` handler, which replay
  runs at other moments.
- **Test:** `tests/script/test_pipes.py`: test_each_attempt_sees_what_plain_python_does, waitid finds a child, and
  children end in their order.
- **Cost:** One note for each blocking wait for any child.
