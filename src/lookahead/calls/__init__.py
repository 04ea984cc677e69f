"""The calls of a run: which start, when, and how their results are saved. Local runs and clusters share this code.

Each script has a `session` beside it, which keeps one `occurrence` for each key. An occurrence begins as a guess or as
a needed call, and each try at it is a `flight`, which gets a slot and then leaves by one of the `outlets`. The
`recorder` has a result saved before the script may see it, and a side effect's intent before it is sent. The sessions
of one process share a `home`.

A session's `line` leads to its `counterpart`: at the run's gateway, or in the same process for a local run. That gives
the slots (`claims`) and writes the rows (`saving`), with the quotas and the store of a `hub`.
"""
