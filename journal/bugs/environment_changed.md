# A command was left out though its variables had changed

- **Found by:** A model that tested resuming
- **How it showed:** A deployment to staging was announced as one to production.
- **Cause:** Nothing compared what a command inherits.
- **Fix:** Variables that the line names, or that the script has set, are compared by a keyed digest. Comparing all would
  park on every new shell.
- **Test:** `tests/script/test_order.py`: test_a_command_is_not_left_out_if_its_variables_have_changed.
- **Cost:** None measured by itself.
