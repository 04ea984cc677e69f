# A prefetch tool's read by a bare socket is made again on a resume (open)

- **Found by:** A model that tried what the docs admit
- **How it showed:** The tool also changed a list of the script's. The server was asked twice, and the run parked at the second answer.
- **Cause:** Such a tool cannot be skipped, so it runs again, and what a bare socket gives is not recorded.
- **Fix:** None. No wrong answer follows, since the results are compared. To park before the read would also park the many whose answer is the same. A client's bytes cannot be replayed, since TLS makes them differ each time.
- **Test:** `tests/script/test_unrecorded.py`, marked as expected to fail.
- **Cost:** None.
