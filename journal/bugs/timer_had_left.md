# What a timer had left differed on replay

- **Found by:** A model that tested the core, as a suspicion
- **How it showed:** `signal.alarm(0)` and `setitimer` returned other values after a resume.
- **Cause:** They were not recorded.
- **Fix:** They are.
- **Test:** `tests/script/test_order.py`: what a timer had left.
- **Cost:** None measured by itself.
