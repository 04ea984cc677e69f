# A signal to a runner's whole group became the script's result

- **Found by:** The project's own tests, once, under load
- **How it showed:** The run finished with exit code -15, where it should have moved.
- **Cause:** The keeper looked for signals and then for the script's end. A signal between the two was missed.
- **Fix:** It looks for signals again once the script has ended.
- **Test:** `tests/runner/test_node.py`: test_a_signal_to_the_whole_group_is_not_the_scripts_result, by chance.
- **Cost:** None measured by itself.
