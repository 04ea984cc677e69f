"""A call of a marked tool, from its start to its end.

`wrappers` gives each form of function its driver, which takes a `body.Body` through the `states`. The call is a step
of the trail, and opens a scope in which its own requests and inputs are recorded and matched.

On replay the body runs again, so nothing about the heap is saved. `outcomes` keeps only enough to check that it ended
as before, with the help of `witness` and `reach`, and the results of the few bodies that cannot run again.
"""
