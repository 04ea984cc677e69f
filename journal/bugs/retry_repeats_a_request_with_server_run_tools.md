# A retry sent a request with server-run tools again

- **Found by:** A model that tested batches and projects
- **How it showed:** An MCP tool sent its mail twice.
- **Cause:** Any request with a prompt on a model's route counted as a model call, which never parks.
- **Fix:** Whatever is not marked is a side effect: see [the rule](../retry-proves-or-parks.md).
- **Test:** `tests/client/test_retry.py`: test_an_unmarked_request_is_a_side_effect_whatever_it_looks_like.
- **Cost:** A retry parks at an unmarked model call that differs or had failed.
