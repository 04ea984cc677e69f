# A sleeping script was set aside as a killer

- **Found by:** A model that wrote scripts for the known issues
- **How it showed:** Two of its runners were killed from outside, and it failed.
- **Cause:** No sign was asked that the script had a part in it.
- **Fix:** Runners report scripts that use no CPU. Those are no suspects, nor is any script whose runner only went silent or
  called again.
- **Test:** `tests/queueing/test_witness.py`: test_a_script_that_was_asleep_is_no_suspect.
- **Cost:** A script that kills within a second of waking, or that freezes its machine, is stopped only by its six strikes.
