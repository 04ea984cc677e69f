"""The other nodes: the `fleet` of runners, and the `peers` with which this gateway shares the quotas.

`peers` also renews the lease under which it may act, and takes over from gateways that have gone.
"""
