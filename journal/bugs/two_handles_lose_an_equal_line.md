# Two handles on one file lose one of two equal lines

- **Found by:** A model that fixed resumes, with generated scripts. A tester had seen it once.
- **How it showed:** Beside a thread, two handles appended the same new line after a resume, and the file got one.
- **Cause:** The second handle matched its line against one that the first had just added.
- **Fix:** Matching ends where this attempt's own appends begin. Each handle's first new lines still go in as one piece, so their order can differ, which is open.
- **Test:** `tests/script/test_last_moments.py`.
- **Cost:** None.
