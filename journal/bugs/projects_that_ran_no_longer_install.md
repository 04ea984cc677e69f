# Some projects no longer installed

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** A package with its own `sitecustomize` hung its run, and default groups were left out.
- **Cause:** Our hook needed that name, and the export had stricter options.
- **Fix:** The package's own is renamed and run by ours. The options are as they were.
- **Test:** `tests/client/test_projects.py`: test_a_packages_pth_file_is_read_by_the_script_and_its_children, of the first.
- **Cost:** None measured.
