# A team's resume lost a skipped tool's files in `/tmp`

- **Found by:** A model that tested teams
- **How it showed:** The run posted a total of 0.
- **Cause:** Only commands were watched for changes outside the folder.
- **Fix:** A team's `/tmp` and home are private places, which checkpoints save and rebuild.
- **Test:** `tests/cluster/test_team_scripts.py`: a command's file in `/tmp` after a resume.
- **Cost:** Not measured.
