# Every resume raised the Ctrl-C that had ended the run

- **Found by:** a model that tested the core
- **How it showed:** With a pool still at work, or a `finally` that ran a command, each resume ended by `KeyboardInterrupt`.
  There was no park, so only a new id could finish the work.
- **Cause:** Any later step counted as the script having caught the Ctrl-C and gone on, even one on another thread or one
  made as it died.
- **Fix:** Only the main thread's steps count. If the script dies of the Ctrl-C that was in flight as it made them, the
  resume parks first, and a settlement takes them out of the record. They are not dropped unasked, since they may have torn
  down what the rest needs.
- **Test:** tests/script/test_ctrl_c.py
- **Cost:** A new park, where there was no way on.
