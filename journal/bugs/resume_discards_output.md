# `resume --wait` lost output, or spliced two attempts'

- **Found by:** Two models, which tested plain use and the operator's tools.
- **How it showed:** It printed nothing after `os.fdopen(1)`, or began with the last attempt's text.
- **Cause:** The descriptor was /dev/null, and the old log was emptied after the attempt had begun.
- **Fix:** `local/again.py` copies the descriptor into a new log, and old logs go before the epoch rises.
- **Test:** `tests/script/test_standard_streams.py`.
- **Cost:** One more process for a resume.
