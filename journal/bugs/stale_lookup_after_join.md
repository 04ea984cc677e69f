# A lookup after a join is answered from before it

- **State:** open. It is a wrong answer, and shows by chance.
- **Found by:** the test suite, in one of five whole runs on a busy machine.
- **Test:** the case "a thread that has ended" in `tests/early/test_stale_lookups.py`, marked as expected to fail.

The script starts a thread that ends at once, makes a model call, joins the thread and makes a lookup. The lookup got
the answer of an early copy, which was sent before the model call had ended.

The cause is not known, nor whether `86da5a3f` has the bug. One guess, not tried: the thread's end counts as a wait for
the main thread, and may fall between the model call's key and the shadow's snapshot. The ledger is then paused already,
so the join changes no key.
