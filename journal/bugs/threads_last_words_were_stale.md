# A worker that a signal had cut short merged only its first results on a resume

- **Found by:** A model that tested the core
- **How it showed:** A thread wrote 4 of 8 parts, saw a stop flag, and merged them. The resume wrote the other parts,
  was told the old listing, left the merge out, and exited with 0.
- **Cause:** The notes of a thread or task are not tied to its steps, so they matched after it had made new ones.
- **Fix:** A note marks where a stopping signal was heard. When a thread or task begins a step or a change that the
  record lacks, its looks from after that mark are forgotten, so it sees the files as they are, and what it writes is
  compared. A committed statement from after the mark parks, and so does a rename, or removing a file that it has since written. Taking
  such changes back, as on the main thread, was not tried: other threads go on working beside them.
- **Test:** `tests/script/test_last_words.py`.
- **Cost:** One note after a signal, and those two parks.
