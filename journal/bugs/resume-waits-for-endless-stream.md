# A local resume waited 10 minutes for an endless stream

- **Found by:** The models that wrote the sidecar
- **How it showed:** The killed script had an unmarked feed open, which kept sending.
- **Cause:** The sidecar sees each side effect to its end, and left only a silent feed.
- **Fix:** It hangs up on a GET's answer of no stated length 30 s after the script's death. **Still open** for a POST, whose server may stop its work at a hang-up: nothing tells a long answer from an endless one.
- **Test:** `tests/transport/test_giving_up.py`, `test_a_resume_does_not_wait_for_the_end_of_a_feed_that_keeps_sending`. One for a POST is expected to fail.
- **Cost:** A resume parks if it reads on in such an answer that needed longer.
