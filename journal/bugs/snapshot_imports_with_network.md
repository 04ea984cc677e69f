# A snapshot imported packages with the network open

- **Found by:** A model that tested early calls
- **How it showed:** A package that registers by pycurl as it is imported registered four times.
- **Cause:** Snapshots imported what passes had loaded, and they have the network for closed functions.
- **Fix:** A nursery, which has the sandbox of passes, imports and forks them. See [whose request it is](../whose-request.md).
- **Test:** `tests/early/test_handed_on.py`: a package that sends from C.
- **Cost:** One more fork for each snapshot.
