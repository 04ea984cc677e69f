# A password from C code was drawn again

- **Found by:** A model that tested resuming
- **How it showed:** The mailed password was not the one that a command had set.
- **Cause:** As in environment_changed.
- **Fix:** As there: the run parks.
- **Test:** `tests/script/test_order.py`: test_a_command_is_not_left_out_if_its_variables_have_changed.
- **Cost:** None measured by itself.
