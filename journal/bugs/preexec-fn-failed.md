# A child with a `preexec_fn` failed to start

- **Found by:** A model that attacked the fixes to destructors. 0.2.0 has it too.
- **How it showed:** `subprocess.run(command, preexec_fn=os.setsid)` raised "Bad file descriptor", unless all its output was captured.
- **Cause:** With a `preexec_fn`, `subprocess` runs fork handlers in the child. The runtime's closed its relays and pipes there,
  before the child had made them its standard streams.
- **Fix:** That handler leaves a fork of `subprocess` alone. The descriptors close as the program starts.
- **Test:** `tests/script/test_pipes.py`.
- **Cost:** None.
