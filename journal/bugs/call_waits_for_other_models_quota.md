# A call waited for another model's quota

- **Found by:** A model that tested the quota
- **How it showed:** An `async` tool waited a minute for `model[other]`, though its model had an idle quota.
- **Cause:** The slot that a tool takes before its body names no model.
- **Fix:** Under quotas by model or key, a tool that names an HTTP client and has never used anything else takes none.
- **Test:** `tests/session/test_finding_quotas.py`,
  `test_a_tool_that_is_about_to_make_a_request_does_not_wait_for_other_models`.
- **Cost:** Such a tool's first use of a socket counts against no quota. In a worker, a tool's first call still waits.
