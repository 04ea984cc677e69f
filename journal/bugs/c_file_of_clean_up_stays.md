# A file that C code wrote in a clean-up stays

- **Found by:** A model that tested resumes of files and clients
- **How it showed:** `finally: pq.write_table(...)` under a new name left the first rows in the folder twice after Ctrl-C and a resume.
- **Cause:** Only Python's changes are noted, and a live run is not traced.
- **Fix:** As it ends after a signal, the script looks through the nearest 20,000 entries of its folder for files that changed since with no note. A resume parks until each is removed or accepted. At first that parked plain runs which one Ctrl-C had stopped in one folder. So it now needs native code to be loaded, and no other run there. Files elsewhere, and clean-ups that go on to a call or a command are not covered.
- **Test:** `tests/script/test_last_moments.py`.
- **Cost:** A stop waits for one tick of the file clock, and lists the folder. Another program's write there in that time parks the resume too.
