# A vendored package lost to one that a runner had imported in advance

- **Found by:** A model that compared scripts with plain Python
- **How it showed:** On a cluster, `import httpx; sys.path.insert(0, 'vendor'); import h11` gave the installed `h11`.
- **Cause:** A library that is imported in advance brings modules that Python would load only on first use.
- **Fix:** Nothing is imported in advance for a script whose code names `sys.path`.
  **Still open** for the runtime's own libraries, such as `msgpack`, in a local run too. Only the script's own folder and `PYTHONPATH` are checked for those, as the run starts.
- **Test:** `tests/runner/test_imports.py`. `tests/script/test_like_python.py`: test_a_library_of_the_runtimes_gives_way_to_one_that_the_script_puts_on_its_path, which is expected to fail.
- **Cost:** Such a script imports its libraries itself on a cluster, as under Python.
