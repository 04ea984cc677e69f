"""A relay: the node that sends the requests which must outlive their script's runner. See `core.relaying`.

It has no connection to the store and no key to it, and passes answers on without reading them. `node` keeps its port
and its connections to the gateways. The `depot` has its links to runners, and all its calls. Each of those is a `trip`,
and a link's `tally` says which of its side effects have left.
"""
