# A destructor in another module hung the exit

- **Found by:** A model that read what the docs admit
- **How it showed:** It waited for a child whose pipes nobody served any more.
- **Cause:** Only `__main__` was let go of while the runtime's threads still ran.
- **Fix:** All the user's modules are.
- **Test:** `tests/script/test_destructors.py`: in another module.
- **Cost:** None.
