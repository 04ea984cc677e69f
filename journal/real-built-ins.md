# Stand-ins are real built-ins

`import torch._dynamo` checks that `sys.getrecursionlimit` is a function, so `from transformers import pipeline` crashed, even with `--sequential`.
The stand-in was a subclass of `staticmethod`, which did not bind and pickled by name.

| Option | Verdict |
|---|---|
| A Python function | It binds when a class keeps it, as `logging.Formatter.converter` does. |
| A `__class__` property | It passes `isinstance`, but not `type(x)`, nor a check in C. |
| Change the original built-in in place, as `quiet_id` does | Every copy would follow, also the runtime's own, which need the real function. |
| **A new built-in, whose C function is `PyObject_Vectorcall`** | Its type, `repr`, signature and pickle are a built-in's. No compiler is needed. |

Its `__self__` is an instance of a subclass of module, since a built-in prints as a method otherwise. The shadow and the proof of purity tested
for the exact type of module, and had to be changed.

A test compares every built-in function of ten modules with plain Python's. Another imports and uses 44 libraries. All passed with torch 2.13 and
transformers installed; CI skips those that it lacks. `threading.Lock` is still a class, as it is from Python 3.13 on.
