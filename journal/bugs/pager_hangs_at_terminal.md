# `more` hangs at a terminal (open)

- **Found by:** A model that compared scripts with commands against plain Python
- **How it showed:** `seq 100 | more` got no key. `less`, which opens the terminal by name, works.
- **Cause:** A child's standard error is a terminal of the runtime's, open only for writing. Keys are passed to it only once a process has it open for reading, which is how a reader is known.
- **Fix:** Not attempted. Were it open both ways, that sign would be gone, and keys could be taken from an editor that reads the real terminal.
- **Test:** `tests/script/test_plain_children.py`, marked as expected to fail.
- **Cost:** None.
