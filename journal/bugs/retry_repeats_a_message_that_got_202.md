# A retry sent again a message that had got a 202

- **Found by:** A model that tested batches and projects
- **How it showed:** A text message went twice.
- **Cause:** A 202 on `/v1/messages` passed for a failed model call.
- **Fix:** Whatever is not marked is a side effect: see [the rule](../retry-proves-or-parks.md).
- **Test:** `tests/client/test_retry.py`: test_an_unmarked_request_is_a_side_effect_whatever_it_looks_like.
- **Cost:** A retry parks at an unmarked model call that differs or had failed.
