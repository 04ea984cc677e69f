# Threads raced past a quota

- **Found by:** a model that attacked the fixes to slots
- **How it showed:** With 200 threads, 5 or 6 calls were at a quota of 4, in 4 runs of 9. It was a regression, and never
  released.
- **Cause:** From reading: one thread could take a slot just as its tool began to send.
- **Fix:** A tool notes that it sends under the line's lock.
- **Test:** None that fails without it, since it needs a switch of threads between two statements.
- **Cost:** None measured by itself.
