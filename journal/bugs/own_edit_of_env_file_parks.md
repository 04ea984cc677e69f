# A resume parked if a command had edited the `.env` that the script had read

- **Found by:** A model that attacked the fixes
- **How it showed:** `sed -i` on `app.env` was enough.
- **Cause:** A regression of data_named_like_a_credential.md. The file was compared, but not copied before a command.
- **Fix:** A local run holds it in memory, and stores it if the command has changed it. A cluster run still parks, since
  it stores no credential.
- **Test:** `tests/script/test_files_proof.py`: test_variables_that_a_command_went_on_to_edit_are_read_as_they_were.
- **Cost:** None measured.
