# Runs that 86da5a3f began park or lose lines after an upgrade

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** Of 56 such runs, 23 parked, of which 86da5a3f had resumed 20 rightly. One lost its commands' appended lines with no park, as under 86da5a3f.
- **Cause:** Their records have snapshots in place of checkpoints, and the guard for those is both too wide and too narrow.
- **Fix:** None yet.
- **Test:** None yet, since it needs a record of 86da5a3f.
- **Cost:** None measured.
