# Usage inside a proxy's `data` wrapper was estimated

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** A call of 900 tokens was charged as 16.
- **Cause:** Usage was read only from the places that providers use.
- **Fix:** That wrapper is one of them.
- **Test:** `tests/dialects/test_dialects.py`: test_usage_is_read_inside_a_proxys_wrapper.
- **Cost:** None measured.
