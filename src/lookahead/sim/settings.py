"""How a simulator behaves."""

from __future__ import annotations

from typing import Annotated, Any, Literal

import msgspec

from lookahead.core.errors import UsageError

Tool = Literal["ask", "search", "read_file", "write_file", "sandbox", "notify"]
EFFECTS = frozenset({"write_file", "sandbox", "notify"})

_Seconds = Annotated[float, msgspec.Meta(ge=0)]
_Share = Annotated[float, msgspec.Meta(ge=0, le=1)]
_Count = Annotated[int, msgspec.Meta(ge=1)]

# msgspec 0.23 crashes on a union of a constrained float and a tuple, so `Settings` checks the sign itself.
Latency = float | tuple[float, float, float, float]
"""Fixed seconds, or a log-normal's median, sigma, lowest and highest value."""

REAL_LATENCY: dict[Tool, Latency] = {
    "ask": (5.0, 0.7, 2.0, 30.0),
    "search": (1.0, 0.25, 0.5, 2.0),
    "read_file": (0.3, 0.3, 0.1, 1.0),
    "write_file": (0.2, 0.3, 0.1, 1.0),
    "sandbox": (1.0, 0.6, 0.2, 5.0),
    "notify": (0.2, 0.3, 0.1, 1.0),
}

LIMITS = (
    "quota",
    "requests_per_minute",
    "tokens_per_minute",
    "input_tokens_per_minute",
    "output_tokens_per_minute",
    "refuse_with",
    "retry_after",
    "rate_headers",
    "overloaded",
)
"""The settings that can be changed while a simulator runs."""


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`lookahead sim --help` describes each field."""

    scale: _Seconds = 1.0
    latency: dict[Tool, Latency] = {}
    quota: _Count | None = None
    requests_per_minute: _Count | None = None
    tokens_per_minute: _Count | None = None
    input_tokens_per_minute: _Count | None = None
    output_tokens_per_minute: _Count | None = None
    refill: bool = False
    rates_apart: bool = False
    minute: _Seconds = 60.0
    shrink: tuple[float, int] | None = None
    refuse_with: Literal[429, 503, 529] = 429
    retry_after: _Seconds = 0.1
    rate_headers: bool = False
    overloaded: bool = False
    tokens_per_second: _Count | None = None
    stall_rate: _Share = 0.0
    stall_seconds: _Seconds = 20.0
    tls: bool = False
    tls_port: int = 0
    names: tuple[str, ...] = ()
    failure_rate: _Share = 0.0
    drop_rate: _Share = 0.0
    cut_rate: _Share = 0.0
    seed: int = 0
    output: Literal["auto", "seeded", "random"] = "auto"
    hang_up: Literal["at-once", "late", "never"] = "at-once"
    late_seconds: _Seconds = 2.0
    chunks: _Count = 8
    prefix_cache: bool = False
    rules: dict[str, str] = {}
    log_file: str | None = None

    def __post_init__(self) -> None:
        if any((min(value) if isinstance(value, tuple) else value) < 0 for value in self.latency.values()):
            raise ValueError("a latency cannot be negative")
        if self.shrink and (self.shrink[0] < 0 or self.shrink[1] < 1):
            raise ValueError("shrink takes seconds, and a quota of at least 1")


def checked(values: dict[str, Any]) -> Settings:
    try:
        return msgspec.convert(values, Settings)
    except msgspec.ValidationError as error:
        raise UsageError(f"wrong simulator setting: {error}; see `lookahead sim --help`") from None
