# An older aiohttp or httpx could not send

- **Found by:** A model that tested batches and projects
- **How it showed:** Every request failed, in aiohttp as a network error.
- **Cause:** The hooks read private attributes that those versions lack.
- **Fix:** A library outside the versions that its hook knows is not hooked.
- **Test:** `tests/early/test_other_versions.py`.
- **Cost:** It is then a client on raw sockets, whose resumes may park.
