# A path that goes up from a symbolic link was taken for another

- **Found by:** A model that attacked the fixes
- **How it showed:** Lines that were appended to `link/../file` came twice after a resume on a cluster.
- **Cause:** Paths were made plain by their text, so the file seemed to lie in the run's folder, where changes are made
  again.
- **Fix:** `..` after a link starts from where the link leads. Where that differs from the text it is noted, since the
  link may be gone on replay.
- **Test:** `tests/script/test_files_elsewhere.py`: test_output_and_files_are_those_of_one_plain_run, a path that goes
  up from a link.
- **Cost:** One `lstat` for each `..` in a path.
