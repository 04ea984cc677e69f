# A command of a 0.1.0 run ran again after the upgrade

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It was made twice, with exit code 0.
- **Cause:** Format 1 noted it as a loose step, which crossings did not look at.
- **Fix:** A new side effect outside tools parks until that step is settled.
- **Test:** `tests/script/test_format1.py`.
- **Cost:** Such runs park.
