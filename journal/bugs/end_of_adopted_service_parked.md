# A resume parked when a service from before the crash ended

- **Found by:** A test that failed under load
- **How it showed:** A script stopped its server by a `kill` command. The run parked if it lasted another 50 ms.
- **Cause:** That server is no child of the resumed attempt, so its exit code is lost. The run parked as soon as it
  ended, whether or not the script wanted the code.
- **Fix:** It parks when the script waits or polls.
- **Test:** `tests/script/test_commands.py`:
  test_the_end_of_such_a_service_parks_the_run_only_if_the_script_asks_for_its_code.
- **Cost:** Nothing: the same check is made later.
