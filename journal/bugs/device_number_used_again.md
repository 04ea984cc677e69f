# A new disk passed for the old one, so a command's file was missing with no park

- **Found by:** The reproduction of command_outside_lost, which failed by chance
- **How it showed:** A runner came back with a new tmpfs, and `git config --global` had no setting.
- **Cause:** Within one boot a disk was known by its device number alone, and the kernel gives a freed number out again.
- **Fix:** The file system's id has to agree too.
- **Test:** `tests/script/test_files_elsewhere.py`: test_a_new_disk_that_has_the_old_ones_device_number_is_another_disk.
- **Cost:** None measured.
