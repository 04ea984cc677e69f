# The tests on Python 3.12 and 3.13

A shuffled sample of the tests that need no cluster was run: 674 on 3.12.1, and 649 on 3.13.0. The whole suite was not.
It found two bugs on 3.13, both mended: [a timer](bugs/as_completed_timer_on_3_13.md) and [work on dataclasses](bugs/dataclass_work_refused_on_3_13.md).
conda-forge's build of 3.12.1 showed [one more](bugs/old_conda_python_lacks_calls.md).

Six cases of `tests/script/test_unmarked_work.py` still fail on both versions, and a seventh on 3.13. None shows a wrong value.

- Five expect Python 3.11's choice of the values that are saved for a resume. Later versions have no trap on addresses, and give `None` a constant hash.
- One expects other words for a refusal.
- On 3.13, work that seeds `random.Random` with a string breaks its seal, so the script computes it.
