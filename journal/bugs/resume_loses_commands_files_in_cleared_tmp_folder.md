# A team's resume lost a command's files in a cleared folder

- **Found by:** A model that tested teams
- **How it showed:** The run posted an empty report.
- **Cause:** A path was excused if the script had ever removed it, even before the command.
- **Fix:** A team's `/tmp` and home are private places, which checkpoints save and rebuild.
- **Test:** `tests/cluster/test_team_scripts.py`: a command's file in `/tmp` after a resume.
- **Cost:** Not measured.
