# `submit` swallowed a loop's input, or dropped a script's

- **Found by:** Two models, which tested plain use and the operator's tools.
- **How it showed:** Only the first task ran. A module in `src/` saw no input.
- **Cause:** A pattern matched "input." anywhere, and imports were followed by their first folder only.
- **Fix:** The syntax tree is read. A first version ignored comments, which broke a script that says "stdin" in one for
  click.
  A second took any `Prompt` or `getpass`, and any module of the same name, for a read.
- **Test:** `tests/client/test_folder.py`.
- **Cost:** A parse of files that mention input.
