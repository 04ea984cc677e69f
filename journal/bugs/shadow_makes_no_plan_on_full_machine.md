# A shadow proposed no call for two minutes, once

- **Found by:** The test suite, on a machine with a load of about 120 on 32 cores
- **How it showed:** A script of no team waited at its first call, and its runner sent no plan.
- **Cause:** Not known. A pass ends after 10 s by the clock, and after four such passes no new snapshot is taken, so a shadow that gets no CPU would show this. Two other tests missed an early call in the same minutes.
- **Fix:** None. It did not repeat in 420 runs of that script, nor in four on crowded cores. The test now shows what the runner had said.
- **Test:** `tests/runner/test_enclosures.py`: a shadow reaches its own agent.
- **Cost:** Such a run goes in order, and its answer is the same.
