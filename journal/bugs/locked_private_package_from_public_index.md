# A locked private package came from the default index

- **Found by:** A model that checked our use of other software
- **How it showed:** A stranger's package of the same name and version ran.
- **Cause:** The install was given only names and versions.
- **Fix:** uv installs from the lock itself, with its addresses and hashes, or else is given the project's sources. A lock that we cannot read is refused.
- **Test:** `tests/client/test_projects.py`: test_a_package_comes_from_the_index_that_the_project_names, test_a_lock_that_runners_cannot_read_is_refused.
- **Cost:** Each install is made afresh once.
