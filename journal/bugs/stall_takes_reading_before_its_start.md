# After a stall, `time.time() > began` could park a run

- **Found by:** A test that failed once on overloaded cores: tests/faults/test_stalled.py, test_a_script_that_only_waits_or_takes_times_goes_on_after_a_stall
- **How it showed:** A script that compared two readings around a stalled POST parked. The park's reason was not kept, so this cause was found by reading, and then shown on a made-up clock.
- **Cause:** The lost time was limited to the time since the first reading, but that was measured after the script's code had been parsed. So the second reading, less the lost time, could lie before the first.
- **Fix:** It is limited to the time between the two readings.
- **Test:** `tests/script/test_stalls.py`: test_no_stall_takes_a_reading_back_to_before_an_earlier_one.
- **Cost:** A deadline of under 10 ms parks no run.
