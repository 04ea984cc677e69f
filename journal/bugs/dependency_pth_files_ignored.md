# Installed packages' `.pth` files were not read

- **Found by:** A model that checked our use of other software
- **How it showed:** An optional import was missing.
- **Cause:** Python reads them only in site folders, and an install is on PYTHONPATH.
- **Fix:** An install that has any gets a `sitecustomize` that reads them.
- **Test:** `tests/client/test_projects.py`: test_a_packages_pth_file_is_read_by_the_script_and_its_children.
- **Cost:** None measured.
