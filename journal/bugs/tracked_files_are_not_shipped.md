# A tracked file was not shipped

- **Found by:** A model that tested batches and projects
- **How it showed:** A script found no block list, and wrote to a blocked address.
- **Cause:** Only git's patterns were read, and not its index.
- **Fix:** What `git ls-files` names is shipped, unless `.lookaheadignore` says otherwise.
- **Test:** `tests/client/test_projects.py`: test_what_git_tracks_is_shipped_whatever_it_ignores.
- **Cost:** One more git command in a repository.
