# What a destructor printed at exit came out twice

- **Found by:** A model that attacked the latest fixes
- **How it showed:** With buffered output, a global's `__del__` printed its line twice. After a command, the line could be lost.
- **Cause:** Python's last flush comes after it has emptied the runtime's modules, so the hook on the stream raised, before or after its write.
- **Fix:** The streams are flushed after the last collection, and a later write goes straight through.
- **Test:** `tests/script/test_destructors.py`: `test_what_one_prints_to_a_buffer_comes_out_once`.
- **Cost:** None.
