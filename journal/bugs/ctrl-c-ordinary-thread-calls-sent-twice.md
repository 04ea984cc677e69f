# A thread that only finished its work parked the run, and was made to repeat it

- **Found by:** a model that attacked the latest fixes
- **How it showed:** The only way on, `--not-done`, sent all its posts twice. It was a regression, and never released.
- **Cause:** Its calls were taken for closing ones, since it slept between them or an event had been set for another thread.
- **Fix:** Those guesses are gone. The run parks only if replay's thread does not come to the calls.
- **Test:** tests/script/test_ctrl_c.py, `test_a_thread_that_only_finished_its_work_needs_no_operator`.
- **Cost:** None measured by itself.
