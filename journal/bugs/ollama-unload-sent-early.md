# Ollama's unload was sent early, and twice

- **How it showed:** A model that read public bug reports wrote a script that frees the GPU after its questions. The server heard the unload before the answers, and again after them.
- **Cause:** Empty `messages` counted as a prompt, and `keep_alive` as harmless.
- **Fix:** On Ollama's routes an empty prompt is no prompt. On any model's route, `keep_alive` is a side effect if it is 0 or comes with no prompt.
- **Test:** `tests/dialects/test_dialects.py`
