# A variable that holds data is taken for a secret

- **Found by:** A model that read what the docs admit
- **How it showed:** A run archived the object in `$OBJECT_KEY`, was resumed with another value, and deleted an object that it had never archived.
- **Cause:** A variable with KEY or TOKEN in its name was compared by that name, anywhere in a request, a command or a statement.
- **Fix:** The live run notes a digest of each such variable whose value a comparison leaves out. A resume or retry with another value parks before the script starts, and one settlement gets past that. See [changed-secrets.md](../changed-secrets.md).
- **Test:** `tests/script/test_private.py`, and the script in `tests/reproductions/exemptions`.
- **Cost:** One park, after a key is replaced whose variable does not declare it as one.
