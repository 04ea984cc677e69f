# A local run that was given another input answered for the first

- **Found by:** A model that tested the operator's tools.
- **How it showed:** `echo two | lookahead run --run-id r` printed the answer to `one`.
- **Cause:** The real input was compared only when the script needed more of it.
- **Fix:** A repeated command's input is also compared as it is replayed, without consuming it. It parks if the script
  had met its end, or the run had finished.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** One second, once, if the input is a pipe that stays silent. Only what a pipe holds by then is compared.
