# A dead runner's guesses held the quota for minutes

- **Found by:** A model that compared the build with 86da5a3f
- **How it showed:** Two of four needed calls started 130 s after the runners died. At 86da5a3f they started after 30 s.
- **Cause:** The gateway now sends a line's first lookups, and read each orphaned guess to its end. A runner's own guesses die with it, and their slots rest for the longest call.
- **Fix:** The gateway hangs up on a lost runner's guesses once they are as old as the longest call (`Flight.lose_runner`).
- **Test:** `tests/faults/test_streams_outlive_runners.py`, `test_a_dead_runners_guesses_that_the_gateway_has_sent_are_hung_up_on`.
- **Cost:** As at 86da5a3f, a server that works on such a guess for longer than `longest_call_seconds` can get more than its quota.
