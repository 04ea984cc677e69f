# A project's data was left out if the script also named a file beside it

- **Found by:** A model that tested batches and projects
- **How it showed:** The run wrote again to those on its list.
- **Cause:** One such name overruled all others.
- **Fix:** Each name counts by itself, unless the command is given in the script's own folder.
- **Test:** `tests/client/test_projects.py`: test_the_projects_data_is_shipped_though_the_script_also_names_a_file_beside_it.
- **Cost:** None measured.
