# A tryout repeated a script's first SQL statement

- **Found by:** A model that tested moves and resumes
- **How it showed:** After SIGTERM, a MyISAM table had a row twice.
- **Cause:** A tryout was held only at a save, and a statement in a transaction waits for none.
- **Fix:** A tryout waits for a save before every new crossing, and parks at one that is under way.
- **Test:** None of its own. Its reproduction passes on a real cluster.
- **Cost:** Not measured.
