# A retry skipped a command whose file was gone

- **Found by:** A model that tested teams
- **How it showed:** It posted an empty report.
- **Cause:** Only changes to the run's own folder kept a command from being replayed.
- **Fix:** A command is replayed only on the same boot of the same machine, and only if all that commands left is there.
- **Test:** `tests/client/test_retry.py`: test_a_command_is_not_replayed_without_the_file_that_it_left.
- **Cost:** Such a retry parks on another machine.
