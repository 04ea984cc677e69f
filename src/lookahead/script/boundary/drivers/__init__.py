"""Records the calls of client libraries that speak something other than HTTP, so that replay need not repeat them.

Each adapter cuts its library above TLS and the login, which differ each time, and below the library's own logic, which
runs again. A call at that cut is a crossing: `port.py` makes it and saves its outcome, or hands back the saved one. The
script always holds the library's own objects.

A server also keeps state for each connection, such as an open transaction, and that died with the earlier attempt. So a
`Session` keeps the replayed calls that built such state. When replay has caught up it makes them again on the new
connection, and parks the run unless each gives what it gave before. `sql.py` decides which calls those are.

Whatever an adapter does not cover falls to the fence, so a gap here costs a park and never a second send.
"""

from __future__ import annotations

from functools import partial

from lookahead.core.tool_marks import MCP, ToolMarks
from lookahead.script.calls import package_data
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import ModuleType

    from lookahead.script.boundary.fence.fence import Fence
    from lookahead.script.boundary.parts import Crossings


_ADAPTERS = {
    "psycopg": "for_psycopg",
    "psycopg_pool": "for_psycopg_pool",
    "psycopg2": "for_psycopg2",
    "pg8000.core": "for_pg8000",
    "pymysql.connections": "for_pymysql",
    "redis": "for_redis",
    "smtplib": "for_smtplib",
    "logging.handlers": "for_logging",
    "grpc._channel": "for_grpc",
    "grpc.aio": "for_grpc_aio",
    "mcp.client.session": "for_mcp",
    "mcp.client.stdio": "for_mcp",
    "botocore.auth": "for_botocore",
    "ddtrace.internal.settings._agent": "for_ddtrace",
    "ddtrace.internal.writer.writer": "for_ddtrace",
    "ddtrace.vendor.dogstatsd.base": "for_ddtrace",
    "pycurl": "for_pycurl",
}


def install(crossings: Crossings, fence: Fence) -> None:
    marks = ToolMarks(crossings.liaison.settings.routes)
    for name, adapter in _ADAPTERS.items():
        if adapter != "for_mcp" or marks.has(MCP):
            when_imported(name, partial(_adapt, crossings, fence, adapter))


def _adapt(crossings: Crossings, fence: Fence, adapter: str, module: ModuleType) -> None:
    if crossings.steps.detached:
        return
    from importlib import import_module

    from lookahead.script.boundary.drivers.port import Port

    # A version of the library that lacks something which the adapter needs is left wholly to the fence.
    port = Port(crossings, fence, module.__name__.partition(".")[0])
    try:
        import_module(f"{__name__}.{adapter}").adapt(port, module)
        package_data.adapted.add(port.library)
    except (AttributeError, ImportError):
        port.undo()
