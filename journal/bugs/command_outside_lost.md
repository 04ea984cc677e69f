# A command's settings in `$HOME` were lost on another machine

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** A later `git` lacked the setting.
- **Cause:** Only paths among the command's words were followed.
- **Fix:** Hidden files at the top of its home are too. Other unnamed paths are still open.
- **Test:** `tests/script/test_files_elsewhere.py`: test_nor_without_what_a_command_left_in_its_home_folder.
- **Cost:** A listing of that folder after each command on a cluster.
