# A script that outlived a restore left side effects out of its record

- **Found by:** The developers, as a known issue.
- **How it showed:** If the run was resumed before its runner had called a gateway, the live script went on. A later resume then sent again what it had sent between the backup and the restore.
- **Cause:** A runner sends its trail and output again, but not the intents and outcomes that a gateway had confirmed.
- **Fix:** The runner names its latest answered side effects when it rejoins, and the gateway saves an intent for each that the record lacks, so a later resume parks there. Refusing the script would have repeated them at once, and sending outcomes again would have burdened every move. Lost lookups are asked again by a later resume.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** Some keys in each move of a script.
