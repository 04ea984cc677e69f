# Another writer's equal line cost the run its own

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** One vote was missing.
- **Cause:** All past the last mark was matched by text.
- **Fix:** The sidecar notes the file's length as the script ends, and later bytes are others'. On a cluster this is
  still open.
- **Test:** `tests/script/test_files_proof.py`:
  test_an_equal_line_that_came_while_the_run_was_down_is_not_taken_for_its_own.
- **Cost:** None measured by itself.
