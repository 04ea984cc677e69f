# Streams with no usage passed a budget many times

- **Found by:** A model that checked the product against SDKs and servers
- **How it showed:** The OpenAI SDK's default streams were never held by a budget.
- **Cause:** Such an answer counted as 256 tokens, however long it was.
- **Fix:** It is charged for its prompt and for the text that came, and marked as an estimate. Reasoning that is neither shown nor stated still cannot be counted.
- **Test:** `tests/session/test_charges.py`: test_a_stream_with_no_usage_is_charged_for_its_text_as_an_estimate.
- **Cost:** None.
