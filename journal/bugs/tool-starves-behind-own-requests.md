# A tool starved behind its script's requests

- **Found by:** a model that attacked the fixes to slots
- **How it showed:** Eight threads asked in a loop until another tool had answered, which it never did. It was a regression,
  and never released.
- **Cause:** Each request sent the waiting tool to the back.
- **Fix:** The first in line steps back at most eight times.
- **Test:** tests/script/test_slots.py, "behind a stream of requests".
- **Cost:** None measured by itself.
