# Saving a fork's work for a resume

## The problem

A resume computed all local work again, one call after another, even where forks had done it in the run. Only the values of functions with a
mark were saved. The key of any other has the addresses of the functions and classes in its reach, so it matches in no other process.

## Options

| Option | Verdict |
|---|---|
| Save under the key as it is | Wrong. A function with no address in its key can still return `list({"a", None})`, and Python 3.11 hashes `None` by its address. A resumed script that builds the same set would pair the two in the wrong order. It also misses every function with `key=len` or a dataclass. |
| Refuse code that names `hash` or builds a set | It loses most text processing, and `a.keys() & b` builds a set with no such name. |
| Have the worker notice each use of an address (chosen) | While the call runs, the built-in classes that hash or show themselves by address get a method that notes it. A value with no such use is saved under the key without addresses. |
| The same through a C callback in the class's slot | It would also work on Python 3.12. But an error in the callback, as at the recursion limit, gives a wrong hash in silence. Not built. |

From 3.12 on, a value is saved only if no function or class is among its inputs. `set(a_dict)` calls no hash function, so the key has the hashes of each dict's keys.
`verify` takes no saved value, so that it stays a check on the forks.

## Figures

Thirty model calls, each followed by 0.85 s of hashing, on four cores of a machine whose load was 40 to 70. The runner was killed in a last call. These are single runs.

| | Resume, as a share of plain Python's 25 s |
|---|---|
| Values saved, first run | 91% |
| The same, second run | 26%: 24 values were taken, and the script had computed 6 itself |

The script stops looking for a function's values once that has cost more than it has earned, and a saved value earned only 2 ms. I take it that
one slow first look ended the search in the first run, but did not reproduce that. A saved value now earns half of its time.

The target of a tenth is missed for this script. It computes the first three or four calls before a worker is ahead of it, and any whose worker is starved. Those
have no proof of purity. Nor does work in a chain, or outside a function, ever come from a fork.
