# A tool's argument was taken for the answer's ending

- **Found by:** A model that checked the product against SDKs and servers
- **How it showed:** Every early answer was thrown away and paid for again. The reverse made half a stream pass for a whole one.
- **Cause:** The whole body was searched for the names of endings.
- **Fix:** Endings are read from parsed events, outside all that the model or its caller wrote.
- **Test:** `tests/session/test_charges.py`: test_a_tools_arguments_do_not_say_how_an_answer_ends.
- **Cost:** None.
