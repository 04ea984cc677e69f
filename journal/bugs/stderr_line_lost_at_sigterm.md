# Lines of standard error were lost at SIGTERM

- **Found by:** A model that tested moves and resumes
- **How it showed:** Warnings from just before a command never reached the log.
- **Cause:** The note that counted them was saved, and their text was dropped with the attempt.
- **Fix:** The runner sends the text ahead of that note.
- **Test:** None of its own. Its reproduction passes on a real cluster.
- **Cost:** Not measured.
