# Operators' running scripts can read a replaced cluster.toml

- **Found by:** A model that read the docs' limits
- **How it showed:** In a folder that was there before the cluster, a script of no team read the secret after the file was replaced. A team's script cannot.
- **Cause:** A mount on a file goes when the file is replaced, and such a folder cannot be covered, since scripts may need to make files in it.
- **Fix:** Open. Writing the file in place would lose it in a crash, and would not help with editors. Keeping it in a subfolder behind a link would serve new clusters, and was not tried.
- **Test:** `tests/cluster/test_secrets.py`: test_the_secret_stays_hidden_when_its_file_is_replaced, whose case `shared` is expected to fail.
- **Cost:** None.
