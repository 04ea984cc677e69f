# A team's script cannot rename a file from /tmp into its folder

- **Found by:** A model that tested teams
- **How it showed:** `os.replace(tempfile.mkstemp()[1], name)` raised `OSError`.
- **Cause:** In the sandbox those are two mounts, and the kernel renames nothing between mounts.
- **Fix:** `os.rename` and `os.replace` copy beside the target, rename that, and move the script's open files over. They still raise if C code has the file open for writing, or the script is in that folder. So do `os.link` and C code's own rename.
- **Test:** `tests/runner/test_enclosures.py`
- **Cost:** Such a rename takes as long as a copy.
