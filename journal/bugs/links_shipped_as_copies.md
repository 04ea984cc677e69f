# Links arrived as copies, or not at all

- **Found by:** A model that tested disk faults.
- **How it showed:** An append through a hard or absolute link missed the other name, and a private folder came back
  open.
- **Cause:** Only plain relative links were shipped.
- **Fix:** Inner links become relative, hard links are noted beside the entries, and private folders are named.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** None.
