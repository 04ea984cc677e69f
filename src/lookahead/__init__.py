"""Run plain, step-by-step agent scripts faster by starting their slow calls early."""

from lookahead.core.marks import call_id, tool

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.client import Client

__all__ = ["Client", "call_id", "tool"]


def __getattr__(name: str) -> object:
    if name != "Client":
        raise AttributeError(f"module 'lookahead' has no attribute {name!r}")
    from lookahead.client import Client

    return Client
