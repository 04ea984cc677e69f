# Replay imported a module as a later command had edited it

- **Found by:** A model that tested the core
- **How it showed:** The score went from 999 to 999.
- **Cause:** Only the script's own writes counted as rewriting a module.
- **Fix:** The imported modules that a command changes are noted as it ends.
- **Test:** `tests/script/test_files_proof.py`: test_a_module_that_a_command_went_on_to_edit_is_imported_as_it_was.
- **Cost:** One `stat` for each of the user's modules after each command.
