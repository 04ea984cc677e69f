"""Who may call a shared server, and when. Nothing here has a clock or does I/O: a gateway's `Gate` drives it.

A call is needed once the script has reached it, and a guess until then. `machine.Quota` hands out one quota's slots.
Needed calls go first, each live run has a seat that no guess may take, and `fairness` decides between submitters. A
guess must then pass three more checks: `rates` for a declared limit by the minute, `congestion` for the limits that the
provider shows by refusing calls, and `budgets` for those that it states in headers. `estimates` says for how many
tokens a call counts in those. A host with no declared quota has a `Quota` too, with no size.
`seats` says when a guess may borrow a seat, and `backlog` how the runs of a large batch guess.
"""
