# A right result was swapped for a copy

- **Found by:** A model that tested resuming
- **How it showed:** A ticket in two groups was notified twice.
- **Cause:** The new result was compared with a saved one in which each repeated item had been copied.
- **Fix:** It is compared as it would be saved. A result that differs and holds the script's own objects parks.
- **Test:** `tests/script/test_tool_replay.py`: test_a_result_that_holds_an_item_twice_still_holds_the_scripts_own.
- **Cost:** None measured by itself.
