# Usage left out compactions, and priced cache writes as input

- **Found by:** A model that checked the product against SDKs and servers
- **How it showed:** `show` gave fewer tokens than the server had stated.
- **Cause:** Only the largest number under each name was kept, and `cache_write_tokens` was unknown.
- **Fix:** Iterations that Anthropic states apart are added, an advisor's too, and OpenAI's cache writes are read.
- **Test:** `tests/session/test_charges.py`: test_only_what_the_server_states_as_usage_is_charged.
- **Cost:** An advisor's tokens have the price of the model that was asked.
