# Hundreds of tasks replayed very slowly

- **Found by:** A model that attacked the fixes
- **How it showed:** 400 tasks with `to_thread` took over 45 s to resume.
- **Cause:** Our regression. Every waiter looked for a missing wait each 50 ms.
- **Fix:** One waiter watches, and the others are rung.
- **Test:** None that does not time the machine.
- **Cost:** None measured by itself.
