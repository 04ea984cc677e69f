# aiohttp gave a stream's chunks in one piece

- **Found by:** A model that tested the connectors
- **How it showed:** `json.loads` of each piece of `iter_any()` failed for a stream that had started early. A download piped into
  an upload parked every resume.
- **Cause:** aiohttp joins all that has come. An upload's digest also covered its chunk framing.
- **Fix:** `iter_any` and `iter_chunked` stop at each chunk's end. Pacing the pieces by turns of the loop would have made the
  order of tasks depend on timing. An upload is compared by its content, and an earlier record as before.
- **Test:** `tests/transport/test_as_the_client_would.py`: a loop over an aiohttp response, and an upload's content.
- **Cost:** Chunks that Python would have joined come one by one.
