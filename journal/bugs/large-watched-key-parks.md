# A `WATCH` on a Redis key of over 2,000 members parked a resume

- **Found by:** A model that attacked the fixes
- **How it showed:** A script that watched a large set and asked for one member parked, where 0.2.0 went on.
- **Cause:** Such a key had no digest, since one script over all of it would hold up the server.
- **Fix:** It is hashed in pages of 1,000, up to 250,000 members and then 10,000 a second. A key that still has no digest does not
  park if the script read it and did nothing but read Redis under the watch: those reads are made again, so it is as if the watch
  had begun at the resume. Comparing only sizes would have missed a changed member.
- **Test:** `tests/script/test_clients.py`: a watched key of any kind, and one with no digest.
- **Cost:** One more `EVAL` for each 1,000 members, within that allowance.
