# A resume wrote an open file to where its link had since been pointed

- **Found by:** A model that fixed files
- **How it showed:** A script had `latest/log` open, and `latest` was pointed at another folder. The resume made or
  appended to the log there, and its own stayed short.
- **Cause:** A local run knew an open file only by the path that the script gave.
- **Fix:** If that path has links, the open notes where they led. Replay goes on there if the first path no longer leads
  to the file.
- **Test:** `tests/script/test_files_replayed.py`:
  test_an_open_file_goes_on_though_the_link_that_led_to_it_now_leads_elsewhere.
- **Cost:** A `readlink` for each file that is opened for writing.
