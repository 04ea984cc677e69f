# A run that 0.2.0 had finished parked after a reboot

- **Found by:** The tests, on a machine with another boot id than the one that made their stored runs
- **How it showed:** A rerun parked over "the files that commands wrote in the last minute before the machine went down". The test
  had passed only where the boot id was the stored one.
- **Cause:** 0.2.0 kept no time of a script's end, and its absence is what tells of a power cut.
- **Fix:** A finished run without that time takes it from its `done` file. An unfinished one still parks, since nothing says how
  it ended. The test now sets the stored boot id, to this machine's and to another.
- **Test:** `tests/script/test_format2.py`: test_after_a_reboot_only_a_run_that_may_have_lost_power_needs_settling.
- **Cost:** Two system calls at the rerun of a finished run.
