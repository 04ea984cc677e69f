# An unused guess stays stored at its provider

This fix has been replaced by [a ledger of stored guesses](../stored-guesses.md).

- **Found by:** A model that read what the docs admit
- **How it showed:** A script failed before a call to the Responses API that had started early. The provider refused the `DELETE`, and kept an answer that Python never asks for. A killed node had the same effect.
- **Cause:** Such a guess was sent, and deleted if it went unused. No sender can make sure of that deletion.
- **Fix:** No call whose answer is stored starts early. The agent asks for none, and a gateway holds back those that a runner of an earlier release asks for. The deleting is gone.
  Any POST to such a route counts unless it sets `store`, whatever its other fields and the version in its path. Keys keep their form, so earlier records resume. `explain` names the cause.
- **Test:** `tests/early/test_no_traces.py`, `tests/session/test_stored_answers.py`
- **Cost:** Calls to Responses and Interactions overlap only with `store=False` or `harmless=store`. The OpenAI Agents SDK, pydantic-ai and DSPy send neither by default.
  `benchmarks/frameworks/common/openai_responses_previous.py`, with 24 calls of 1 s, took 8.2 s at 86da5a3f and takes 30.8 s (one run each, on busy cores).
