# A command that Ctrl-C cut short counted as whole, if the main thread had yet to get a core

- **Found by:** A test that failed in CI. It then failed 4 times in 48 on busy cores.
- **How it showed:** The resume took the command's result as it stood, and did not park.
- **Cause:** A signal reaches the wake-up descriptor only when the main thread runs, and a worker could see its command end before that. Of two workers, the second could also ask between the first one's reading and its note.
- **Fix:** A worker looks for signals that the kernel has yet to deliver, and reads the descriptor only once the main thread sleeps or has run for 1 ms. Workers ask in turn. The old test is unchanged, and passed 64 times in 64 on the same cores.
- **Test:** `tests/script/test_stops.py` holds the main thread in the kernel. Without the fix that failed 8 times in 12.
- **Cost:** A read of `/proc` when a worker's tool or command ends, or its call fails, in a local run.
