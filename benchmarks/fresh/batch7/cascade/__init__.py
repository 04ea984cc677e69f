"""Ask a cheap model first, and a dear one only when needed."""

from cascade.router import Ledger, route

__all__ = ["Ledger", "route"]
