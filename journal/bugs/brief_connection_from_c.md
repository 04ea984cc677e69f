# A lookup overtook a write that a package's C code made on a brief connection

- **Found by:** The project's own README admitted it, and had an expected failure for it.
- **How it showed:** The lookup gave the state from before the write.
- **Cause:** The connection is gone by the next step, so `fence/sockets.py` finds nothing. Tracing every live run, a seccomp
  listener (it needs `no_new_privs`, which children inherit) and counts of context switches were each reasoned about and
  dropped.
- **Fix:** What can be seen is that the code is loaded. A library that imports `connect` or `sendto`, itself or through what
  it needs, and has no adapter, makes the run's lookups go in order (`ordering/native_clients.py`). So does a package that
  gets those from `ctypes`. Packages whose connections stay open, such as pyarrow, are left out, since pandas loads that for
  everyone.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Such scripts lose the overlap of their lookups, and keep that of model calls. The look takes 1 to 12 ms, after
  each import. None of 33 common packages was taken for such a client.
