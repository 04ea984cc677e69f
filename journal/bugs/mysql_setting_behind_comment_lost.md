# Mysql setting behind comment lost

- **Found by:** A model that tested the connectors
- **How it showed:** Settings after `#` or inside `/*! */` were lost.
- **Cause:** The lexer knew neither.
- **Fix:** It knows both, and a statement of no known form counts as leaving state.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "settings behind
  comments".
- **Cost:** None.
