# A resume flushed the script's buffers early

- **Found by:** A model that attacked the fixes for files
- **How it showed:** After Ctrl-C, a report that commands also wrote to had its lines in another order.
- **Cause:** The fix for doubled appends flushed every open file as replay went live.
- **Fix:** Only a file that is appended to, and that has bytes with no note, is flushed. Among commands those bytes are cut
  off instead, if they are known to be the script's.
- **Test:** `tests/script/test_files_proof.py`: test_a_script_that_ctrl_c_has_stopped_ends_as_one_plain_run.
- **Cost:** None measured by itself.
