# `clock_gettime` crashed under time-machine

- **Found by:** a model that attacked the fixes to threads
- **How it showed:** A segmentation fault. It was a regression of clocks-by-number-not-recorded.md, and never released.
- **Cause:** time-machine writes into the C structure of the functions that it patches, and two new stand-ins were not hidden
  from it.
- **Fix:** It is shown the real ones, as for the other clocks.
- **Test:** tests/transport/test_inputs.py, `test_a_library_may_pin_the_date`.
- **Cost:** None measured by itself.
