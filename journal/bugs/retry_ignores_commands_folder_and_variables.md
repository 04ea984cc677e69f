# A retry ignored a command's folder, variables and options

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** After a mend of `env=`, `os.chdir` or a forgotten `capture_output`, the command was left out and gave its old outcome.
- **Cause:** The step's digest has none of those.
- **Fix:** A command notes a digest of them, which a retry compares. The variables are those that a resume compares, less `PATH`.
- **Test:** `tests/reproductions/local/retry_ignores_commands_folder_and_variables.py`.
- **Cost:** Any other variable in the retry's shell parks its commands, unless `LOOKAHEAD_IGNORE_VARIABLES` named it in both runs. Runs from earlier releases match as before.
