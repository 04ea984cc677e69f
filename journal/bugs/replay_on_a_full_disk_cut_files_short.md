# A resume with a full temporary folder cut the run's files short

- **Found by:** A model that tested the operator's tools
- **How it showed:** Three files of 3 MB had 2 MB after a resume that exited with 0. A runner with a full disk kept cut
  files in the same way.
- **Cause:** Replay writes to scratch files or a rebuilt folder, and the script got their `ENOSPC`. Where a thread or
  `logging` swallowed it, the short file was taken for replay's version.
- **Fix:** Such an error parks the run, with no settlement on offer. Writes that pass no hook, as by `os.write` or
  `sendfile`, are caught by a look at the disk's free space before the file is closed or published.
- **Test:** `tests/script/test_files_replayed.py`: test_a_full_disk_for_scratch_files_parks_the_run_until_there_is_room.
- **Cost:** On a resume, a Python call for each write to such a file and a `statvfs` for each close. A resume parks with
  under 64 KiB free there.
