# A cluster's script that was killed amid changes to shared files parked

- **Found by:** The seeded test of random scripts, run on a cluster
- **How it showed:** 18 of 250 scripts in a shared folder parked, on a file that the run "may have changed just before its machine went down". None was wrong.
- **Cause:** A resume could not tell a killed script, all of whose notes had been saved, from a lost machine.
- **Fix:** The runner adds a note of the script's death, with its time, after the last of the script's own.
- **Test:** `tests/script/test_files_random.py`: test_on_a_cluster_it_ends_as_one_plain_run, with seeds 154 and 156.
- **Cost:** None.
