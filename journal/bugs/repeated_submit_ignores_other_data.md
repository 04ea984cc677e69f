# A repeated submit ignores other data

- **Found by:** A model that read the docs' limits
- **How it showed:** It gives the first run's result, with exit code 0.
- **Cause:** Only Python files are compared, so that a growing log does not turn a safe repeat into a conflict.
- **Fix:** None yet. Comparing every file would refuse those repeats. Comparing the files that the run has read is the next thing to try.
- **Test:** `tests/client/test_api.py`: test_a_repeated_submit_with_other_data_does_not_give_the_old_result, expected to fail.
- **Cost:** None measured.
