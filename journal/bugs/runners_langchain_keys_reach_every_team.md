# A runner's LangChain keys reached every team

- **Found by:** A model that tested teams
- **How it showed:** A script printed `LANGCHAIN_API_KEY`.
- **Cause:** `LANG` was matched as a prefix.
- **Fix:** Every variable passes by its whole name.
- **Test:** `tests/runner/test_enclosures.py`: test_each_run_sees_the_listed_folders_as_they_are_now_and_no_key_of_the_runners.
- **Cost:** A rarer variable of Python or of a numerical library needs `--env`.
