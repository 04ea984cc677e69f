# Each `WATCH` fetched its whole key

- **Found by:** A model that attacked the fixes
- **How it showed:** It took a second on a large hash. A resume parked after mere reads, which reorder a hash, and for a user
  who may not `DUMP`.
- **Cause:** `DUMP` is neither bounded nor canonical.
- **Fix:** A script on the server gives a digest that ignores order, for up to 2,000 members or 1 MB. A larger key parks a
  resume, unless the script has read all of it.
- **Test:** `tests/script/test_clients.py`: a watched key of any kind.
- **Cost:** One `EVAL` for each `WATCH`.
