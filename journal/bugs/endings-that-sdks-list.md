# Endings that the SDKs list were taken for cut streams

- **How it showed:** A model that read the SDKs found that `schema_enforcement_failed` parked a run, and that Gemini's `CONTINUATION` was paid for twice.
- **Cause:** The lists of endings were written from an earlier reading, and nothing compared them with the SDKs. A blocked Gemini prompt has a `blockReason` and no ending at all.
- **Fix:** Each listed ending is a success, a slip of the model's or a sign of load. `continuationToken` is harmless.
- **Test:** `tests/dialects/test_endings.py` reads the enumerations of four SDKs.
