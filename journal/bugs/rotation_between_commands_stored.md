# A token that others rotated between two commands was stored and replayed

- **Found by:** A model that attacked the last fixes
- **How it showed:** The resume sent the revoked token.
- **Cause:** A regression of own_edit_of_env_file_parks.md. Any change since the first command was put down to the one
  that ended next.
- **Fix:** A file that has changed before a command starts is no longer held.
- **Test:** `tests/script/test_files_proof.py`: test_a_token_that_others_rotate_between_two_commands_is_not_stored.
- **Cost:** None measured.
