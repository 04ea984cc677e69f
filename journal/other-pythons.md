# The tests on Python 3.12 and 3.13

All tests but the tier `clusters` were run once on each, on an overloaded machine. On 3.12.1, 5,280 passed and 17 failed. On 3.13.0, 5,354 passed and 18 failed.
Those that had failed were then mended or explained one by one, and the whole was not run again.

| Failure | Outcome |
|---|---|
| [A timer](bugs/as_completed_timer_on_3_13.md) and [work on dataclasses](bugs/dataclass_work_refused_on_3_13.md), in an earlier sample | Fixed |
| [Output after a library's thread](bugs/output_unchecked_after_librarys_thread.md), a wrong answer | Fixed |
| [A warning of the runtime's](bugs/iterator_result_warns_on_3_12.md) | Fixed |
| A SQLite converter that makes a dataclass parked a resume on 3.13, whose dataclasses use `reprlib` | Fixed |
| [Deep recursion of a tool](bugs/tools_recurse_less_on_3_12_1.md), and [conda's 3.12.1](bugs/old_conda_python_lacks_calls.md) | Fixed |
| Seven cases of `test_unmarked_work.py` expect 3.11's choice of the work that is saved, or its words | They are skipped or expect other words on later versions. None shows a wrong value. |
| Two tests on 3.13 got no early call in time | Not traced. The load average was over 100. |
| One run of a fault campaign on 3.12 parked at a command's files | Not traced to the version |
| The rest | They failed on 3.11 too, at that commit |

Later, 1,762 tests of the shadow, early calls, transports and frameworks ran on 3.13.0, and 775 of early calls, generated programs, threads and clients on 3.12.1.
Besides those that assumed the earlier [rule for model calls](model-eras.md), these failed:

| Failure | Outcome |
|---|---|
| On 3.13, a shadow could not read a shelf, which is SQLite with a write-ahead log there. Its calls ran in order. | Fixed |
| A test and a benchmark used calls that conda's builds lack | Fixed |
| Four resumes on 3.12.1 parked at "later changes" to conda's own `liblzma` and `openssl.cnf` | Not traced. They came together while another conda environment was being made, whose hard links would change those files' status times. |

The small set that CI runs, with the tests of finalizers and of plain children, later passed on both: 352 tests each.
