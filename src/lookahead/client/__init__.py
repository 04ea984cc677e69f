"""Submit, follow and manage runs from Python."""

from lookahead.client.client import Client, Result
from lookahead.client.folder import Shipment
from lookahead.core.api import Conflict, Refused, UnknownRun, Unreachable

__all__ = ["Client", "Conflict", "Refused", "Result", "Shipment", "UnknownRun", "Unreachable"]
