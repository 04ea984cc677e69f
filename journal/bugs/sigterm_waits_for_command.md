# A SIGTERM handler ran only once the script's command had ended

- **Found by:** A model that read the code while mending another bug
- **How it showed:** A script in `subprocess.run(["sleep", "6"])` handled SIGTERM after 6 s, and under Python at once.
- **Cause:** A stop is put off while the runtime works on a file, and the stand-in for `os.waitpid` passed for such
  work.
- **Fix:** Frames that wait for a child do not count.
- **Test:** `tests/script/test_files_proof.py`: test_a_stops_handler_does_not_wait_for_a_command_to_end.
- **Cost:** None measured.
