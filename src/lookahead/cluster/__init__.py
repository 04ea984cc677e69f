"""Lays out a cluster, starts and stops its nodes, and keeps the store's three replicas safe.

`layout` writes cluster.toml, and `control` runs the nodes of one machine, each under a `keeper`. Gateways and runners
have packages of their own. A store node (`store`) and an etcd node (`etcd`) each supervise one server, and the three of
a kind tell each other how they are through `peers`.

Patroni moves the primary, but it trusts any disk that it is given. So a store node holds its replica at a gate until it
is known to have every commit that it could have acknowledged, and a promotion needs another replica's vote. `rules` has
both decisions, with no I/O.

An archive node (`archive`) streams the store's log into `chains` on a disk of its own. `recovery` restores the store to
the end of that log, and `repair` copies back rows that all replicas have lost. Both read it through a `scratch` server.
"""
