# `files --into --force` deleted a text file that was named like a database's log

- **Found by:** A model that tested the operator's tools.
- **How it showed:** `trades-journal` went when `trades` was fetched.
- **Cause:** Only the name was looked at.
- **Fix:** A log has a zero byte in its header.
- **Test:** `tests/client/test_kept_files.py`.
- **Cost:** None.
