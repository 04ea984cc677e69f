"""Clears the variables of a developer's shell that would change what a test or a benchmark sees."""

from __future__ import annotations

import os
import re

_AMBIENT = re.compile(
    r"""
    PYTHON(?!PATH$|HOME$).* | LOOKAHEAD_.*                            # Buffering, bytecode, hashing; our own settings.
    | (?i:.*_proxy)
    | .*_(API_KEY|API_BASE|BASE_URL)                                  # No call may reach a real provider or bucket.
    | (OPENAI|ANTHROPIC|AZURE|GOOGLE|GEMINI|AWS)_.*
    | (OTEL|LANGCHAIN|LANGSMITH|LANGFUSE|LOGFIRE|SENTRY|DD)_.*        # Nor may any telemetry leave.
    | PG[A-Z]+ | MYSQL_.* | ETCD(CTL)?_.* | PATRONI_.*
    | NO_COLOR | FORCE_COLOR | CLICOLOR(_FORCE)? | COLORTERM | COLUMNS | LINES
    """,
    re.VERBOSE,
)
_PLACES = ("LOOKAHEAD_STATE", "LOOKAHEAD_CLUSTER", "LOOKAHEAD_URL", "LOOKAHEAD_TOKEN", "LOOKAHEAD_RUN_FOLDERS")
"""These tell a benchmark where to run."""


def clear_environment(keep: tuple[str, ...] = _PLACES) -> None:
    """Remove such variables from this process, and so from all that it starts, but for those that begin with `keep`."""
    for name in [name for name in os.environ if _AMBIENT.fullmatch(name) and not name.startswith(keep)]:
        del os.environ[name]
