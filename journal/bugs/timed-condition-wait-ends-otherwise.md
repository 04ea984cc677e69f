# A timed wait on a condition ended otherwise on a resume

- **Found by:** a model that compared threads' resumes with their first attempts
- **How it showed:** A loop around `Condition.wait(0.05)` went round 6 times, and 11 on a resume. A `put` or a `ThreadPool`
  result that had timed out succeeded.
- **Cause:** Only events, joins, `Queue.get` and futures had their outcomes recorded.
- **Fix:** One rule at `Condition.wait`, on which the others are built: the outcome is recorded, and a wait that ran out has
  a place in the order.
- **Test:** tests/script/test_order.py, the "whose wait ran out" cases.
- **Cost:** A `put` that timed out takes its time again on replay. At first every such wait did, which made one resume take 25 s
  in place of 1.
