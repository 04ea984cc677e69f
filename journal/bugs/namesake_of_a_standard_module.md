# A file named like a standard module was passed over, or run unasked

- **Found by:** A model that tested resuming, for the first half. The model that fixed it found the second.
- **How it showed:** `import types` gave the standard module and not the `types.py` beside the script. And a `contextvars.py` or
  `pickle.py` that the script never imported was run by the runtime, which then crashed.
- **Cause:** The runtime and the script shared `sys.modules` and `sys.path`. The runtime imports some modules before the script, and others on demand.
- **Fix:** If the folder has such a file as the run starts, the runtime's modules of those names are kept aside, and change places with the
  script's during the runtime's own imports (`script/namesakes.py`). Importing everything in advance was the other way, but the
  runtime can come to need about sixty standard modules. A standard module that the runtime loaded first keeps the standard
  namesake, so it may work where under Python it would have failed. `resume`, `verify` and `python -m lookahead` also began with
  the working folder on `sys.path`, and now take it off.
- **Test:** `tests/script/test_like_python.py`.
- **Cost:** One listing of the script's folder. With such a file, each import statement makes one more call.
