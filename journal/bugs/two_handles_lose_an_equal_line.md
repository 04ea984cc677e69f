# Two handles on one file lose one of two equal lines

- **Found by:** A model that fixed resumes, with generated scripts. A tester had seen it once.
- **How it showed:** Beside a thread, two handles appended the same new line after a resume, and the file got one.
- **Cause:** The second handle matched its line against one that the first had just added.
- **Fix:** Matching ends where this attempt's own appends begin. Each handle's new lines still went in as one piece, in another order. So before an append, replay now passes on what the file's other handles have gained. A local script's self-kill no longer marks its appends, since a replay that lives on would wait for that mark.
- **Test:** `tests/script/test_last_moments.py`.
- **Cost:** None.
- **A first try** repeated a line: one handle's close dropped the unmatched lines, which another had yet to write again. They are now kept for as long as any of the file's handles is replayed.
