# Pillow outside `site-packages` put all lookups in order

- **Found by:** A model that attacked the fixes to early calls.
- **How it showed:** 12 lookups took 6.5 s for 1.4 s.
- **Cause:** [The search for native clients](brief_connection_from_c.md) knew a package only under `site-packages`, and
  Pillow links a library for X11.
- **Fix:** A package is known under any entry of `sys.path`. Libraries that reach only a display do not count, and nor do
  OpenCV and ONNX Runtime.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.
