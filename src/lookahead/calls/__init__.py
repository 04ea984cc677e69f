"""The calls of a run: which start, when, and how their results are saved. Local runs and clusters share this code.

Each attempt at a run has a `session`, which keeps one `occurrence` for each key. An occurrence begins as a guess or as
a needed call, and each try at it is a `flight`, which waits at its quota's `gate` and is then sent: on a cluster
mostly by the script's runner, which `couriers` follows. The `recorder` saves a result before the script may see it, and
a side effect's intent before it is sent. All sessions share a `hub`.
"""
