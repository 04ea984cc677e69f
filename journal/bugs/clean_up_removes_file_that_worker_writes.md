# Clean-up removes file that worker writes

- **Found by:** A model that tested the core and the connectors
- **How it showed:** With daemon workers that each used a `TemporaryDirectory`, about one SIGTERM in eight left a worker an empty file on the resume.
- **Cause:** The resume put back the copy from before the removal, and replay left out the worker's later write.
- **Fix:** When another thread closes a removed file that differs from its copy, the clean-up counts as one that cannot be taken back.
- **Test:** `tests/script/test_broken_off.py`.
- **Cost:** Such a resume parks.
