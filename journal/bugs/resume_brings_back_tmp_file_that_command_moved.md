# A team's resume brought back a file that a command had moved

- **Found by:** A model that tested teams
- **How it showed:** The run posted text that had not been redacted.
- **Cause:** The removal withdrew the note of an earlier edit.
- **Fix:** A team's `/tmp` and home are private places, which checkpoints save and rebuild.
- **Test:** `tests/cluster/test_team_scripts.py`: a command's file in `/tmp` after a resume.
- **Cost:** Not measured.
