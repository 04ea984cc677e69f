# Workers that skip locked rows parked a resume

- **Found by:** A model that tested the connectors
- **How it showed:** Five threads had each claimed a job. On the resume each got another's row.
- **Cause:** Their transactions were made again in any order.
- **Fix:** They are made again in the order of their claims' steps. Claims that were in flight together may have reached the
  server in another, and then still park.
- **Test:** `tests/script/test_databases.py`: workers that skip locked rows.
- **Cost:** None.
