# Threads' log lines were appended again

- **Found by:** A model that tested resuming
- **How it showed:** Each resume added all earlier lines, with new times.
- **Cause:** A library's clock readings on another thread were not recorded, so no line matched.
- **Fix:** They are recorded on the script's threads, and `logging`'s on any.
- **Test:** `tests/script/test_order.py`: test_a_line_with_the_time_is_not_appended_again.
- **Cost:** None measured by itself.
