"""Submit, follow and manage runs from Python.

`Client` is the one interface, and the commands are thin layers over it. It works through a backend: `Remote` asks a
cluster's gateways, and `Local` reads this machine's state folder. Every request to a gateway may be made twice, so
`gateways` just tries the next one when one fails. `folder` decides what is shipped, and `files` writes what comes back.
Batches have a pair of backends of their own, and `rows` reads their input.
"""

from lookahead.client.client import Client, Result
from lookahead.client.folder import Shipment
from lookahead.core.api import Conflict, Refused, UnknownRun, Unreachable

__all__ = ["Client", "Conflict", "Refused", "Result", "Shipment", "UnknownRun", "Unreachable"]
