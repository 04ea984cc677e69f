"""Where runs are recorded.

A run's record is a set of rows, each written once and never changed, so any write can safely be repeated. `base` names
the kinds of row, and `record` turns them into a trail, results, output and a timeline. Every write carries the epoch of
its attempt, and a store refuses all but the latest. That is what fences a gateway which has lost a run.

There are two stores. `sqlite` keeps one file for each local run. `postgres` keeps a cluster's runs, with `queue` for
their states and `members` for the gateways. All of its statements go through `primary`, which repeats each until a
quorum of the replicas is known to have it. The tables of both come from `migrations`.

On a cluster, only runs that can still go on stay as rows. `sealer` turns a finished run into `objects`, which `sealed`
reads. Its rows then go with their table (`shelves`), and at expiry its objects with their volume (`sweeper`).
"""
