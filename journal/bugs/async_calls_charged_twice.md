# Async calls counted twice against a rate

- **Found by:** A model that tested the quota.
- **How it showed:** Eight requests under 10 a minute took over a minute.
- **Cause:** The tool's slot was charged, and then its request.
- **Fix:** A slot that is given up for a request is refunded.
- **Test:** `tests/quota/test_slots.py::test_a_slot_that_is_given_up_for_a_request_is_not_charged_as_one`.
- **Cost:** None.
