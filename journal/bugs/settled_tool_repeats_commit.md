# Settled tool repeats commit

- **Found by:** A model that tested the drivers
- **How it showed:** Settling a tool with a value wrote its transaction again.
- **Cause:** Its commit was skipped with its body.
- **Fix:** The operator is asked whether the rows are there.
- **Test:** `tests/script/test_databases.py`:
  test_a_tool_that_is_settled_with_a_value_may_have_committed_the_transaction.
- **Cost:** A park, which can be settled.
