# After Ctrl-C, a thread's closing call parked the resume with nothing to settle

- **Found by:** A model that tested the clients
- **How it showed:** A job that the clean-up had told to stop posted "closed". The resume came to another call there, and parked as diverged for good.
- **Cause:** Only a thread that made no call on replay was offered a settlement, and a pool's job never was.
- **Fix:** Every thread's and job's calls after a Ctrl-C are marked. A divergence at one of them can be settled, and the park shows both calls and says what will be made again. No run parks that did not.
- **Test:** `tests/script/test_ctrl_c.py`.
- **Cost:** None.
