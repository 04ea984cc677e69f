# A tryout reverted the live script's temporary file

- **Found by:** A model that tested moves and resumes
- **How it showed:** After SIGTERM, a script that never moved went on with an older file.
- **Cause:** The tryout restored a temporary path before it came to the check at `mkdtemp`.
- **Fix:** Each temporary path goes through that check before it is restored.
- **Test:** None of its own. Its reproduction passes on a real cluster.
- **Cost:** Not measured.
