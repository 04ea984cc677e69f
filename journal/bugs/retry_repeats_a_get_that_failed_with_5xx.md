# A retry sent an unmarked GET again after a 504

- **Found by:** A model that tested batches and projects
- **How it showed:** A text message went twice.
- **Cause:** Any failed GET counted as refused.
- **Fix:** Whatever is not marked is a side effect: see [the rule](../retry-proves-or-parks.md).
- **Test:** `tests/client/test_retry.py`: test_an_unmarked_request_is_a_side_effect_whatever_it_looks_like.
- **Cost:** Such a retry parks.
