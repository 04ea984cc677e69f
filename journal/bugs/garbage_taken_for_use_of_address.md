# A worker's value was now and then not saved for a resume

- **Found by:** CI, and a model that read the failure
- **How it showed:** `test_a_value_is_saved_for_a_resume_only_if_it_used_no_address` failed by chance: in 38 of 480 tries with the collector shifted. No answer was wrong.
- **Cause:** The trap on hashing by address saw whatever the collector freed while the work ran. Setting the trap itself leaves a class of ctypes behind, whose removal from a cache hashes another class.
- **Fix:** The worker freezes all older objects once the trap is set. A cache of that one class would have left other garbage, such as the script's.
- **Test:** `tests/script/test_unmarked_work.py`: garbage from before the work.
- **Cost:** None.
