# A script in a project's subfolder ran without the project's data

- **Found by:** A model that tested retries and projects
- **How it showed:** `submit scripts/report.py` exited with 0 and another answer than Python's. Its `glob("data/*.txt")` found nothing, and it read `scripts/config.json` for the top's `config.json`.
- **Cause:** Only a whole path that existed asked for the project, and not if the script's folder had the same name.
- **Fix:** Submitted from the top, a name that is there counts whatever lies beside the script. So does a pattern that spells out its folder or extension, and a path that leads up by `..`.
  At first those counted from the script's own folder too, and `"%s.md"` then moved a run to the top for its `README.md`. A model that tested the change found that.
  Shipping the project for every script was not chosen, since it would move the working folder of scripts that work today. So a path that the code does not spell out is still missed.
- **Test:** `tests/client/test_projects.py`.
- **Cost:** More scripts ship their whole project, and start at its top.
