"""A run's settings, from its command line and from `lookahead.toml`."""

from __future__ import annotations

import os

from lookahead.core import fixed_models
from lookahead.core.errors import UsageError, likeliest
from lookahead.core.quotas import check_apart, check_cancellable, selector_of
from lookahead.core.settings import Settings
from lookahead.transport.routes import IDEMPOTENT, TELEMETRY, Routes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any

FILE = "lookahead.toml"
_LISTS = ("cancellable", "fixed_models", "idempotent", "prefetch", "secret_files", "telemetry", "volatile_headers")
_KEYS = (*_LISTS, "quota", "max_waste", "time_limit", "memory_limit", "install")


def settings_for(
    script: str,
    run_id: str | None = None,
    sequential: bool = False,
    quota: Sequence[str] = (),
    cancellable: Sequence[str] = (),
    prefetch: Sequence[str] = (),
    volatile_headers: Sequence[str] = (),
    max_waste: float | str | None = None,
    time_limit: str | None = None,
    memory_limit: str | None = None,
    install: bool = False,
    telemetry: Sequence[str] = (),
    idempotent: Sequence[str] = (),
) -> Settings:
    """Flags add to the lists in the file, and override its other values."""
    file = read_file(script)
    slots: dict[str, int] = {}
    rates: dict[str, tuple[int | None, ...]] = {}
    if quotas := [*file.get("quota", ()), *quota]:
        from lookahead.quota.limit import parse_quotas

        slots, rates = parse_quotas(quotas)
    cancellable = (*file.get("cancellable", ()), *cancellable)
    check_apart([*slots, *rates])
    check_cancellable(cancellable, [*slots, *rates])
    routes = (*file.get("prefetch", ()), *prefetch)
    routes += tuple(f"{route} {TELEMETRY}" for route in (*file.get("telemetry", ()), *telemetry))
    routes += tuple(f"{route} {IDEMPOTENT}" for route in (*file.get("idempotent", ()), *idempotent))
    routes += fixed_models.marks(file.get("fixed_models", ()))
    Routes(routes)
    waste = file.get("max_waste") if max_waste is None else _share(max_waste, "--max-waste")
    headers = (*file.get("volatile_headers", ()), *volatile_headers)
    run_id = os.urandom(6).hex() if run_id is None else run_id
    seconds = file.get("time_limit") if time_limit is None else _limit("time_limit", time_limit, "--time-limit")
    size = file.get("memory_limit") if memory_limit is None else _limit("memory_limit", memory_limit, "--memory-limit")
    install = install or file.get("install", False)
    return Settings(
        run_id, sequential, slots, cancellable, routes, headers, waste, False, rates, seconds, size, install
    )


def read_file(script: str) -> dict[str, Any]:
    """The checked contents of the `lookahead.toml` beside the script, or else in the working folder."""
    for path in os.path.join(os.path.dirname(script), FILE), FILE:
        if os.path.isfile(path):
            import tomllib

            try:
                with open(path, encoding="utf-8-sig") as file:
                    return _checked(tomllib.loads(file.read()))
            except UnicodeError:
                raise UsageError(f"{path} is not UTF-8 text: save it as UTF-8") from None
            except (OSError, tomllib.TOMLDecodeError, UsageError) as error:
                raise UsageError(f"{path}: {error}") from None
    return {}


def _checked(file: dict[str, Any]) -> dict[str, Any]:
    checked: dict[str, Any] = {}
    for written, value in file.items():
        key = written.replace("-", "_")
        if key in _LISTS:
            checked[key] = [value] if isinstance(value, str) else value
            if not isinstance(checked[key], list) or not all(isinstance(item, str) for item in checked[key]):
                raise UsageError(f'{written} takes a list of strings, such as {written} = ["..."], not {value!r}')
            if key == "fixed_models":
                fixed_models.marks(checked[key])
        elif key == "max_waste":
            checked[key] = _share(value, written)
        elif key in ("time_limit", "memory_limit"):
            checked[key] = _limit(key, value, written)
        elif key == "install":
            if not isinstance(value, bool):
                raise UsageError(f"install takes true or false, with no quotes, not {value!r}")
            checked[key] = value
        elif key == "quota":
            checked[key] = _quotas(value)
        else:
            meant = likeliest(key, _KEYS)
            hint = f"did you mean {meant}?" if meant else f"the settings are {', '.join(_KEYS)}"
            raise UsageError(f"there is no setting {written!r}; {hint}")
    return checked


def _quotas(table: object) -> list[str]:
    from lookahead.quota.limit import parse_quotas

    if not isinstance(table, dict):
        raise UsageError("quota is a table: write [quota] on a line, then lines such as model = 16")
    for name, size in table.items():
        if name.replace("-", "_") in _KEYS:
            raise UsageError(f"{name} has slipped into the [quota] table: move it above the [quota] line")
        selector_of(name)
        try:
            parse_quotas([f"{name}={size}"])
        except UsageError:
            raise UsageError(
                f'quota {name} = {size!r}: write a whole number above 0, or text such as "16,600rpm,90000tpm"'
            ) from None
    return [f"{name}={size}" for name, size in table.items()]


def _limit(key: str, value: object, name: str) -> Any:
    from lookahead.core import limits

    return (limits.seconds if key == "time_limit" else limits.size)(value, name)


def _share(value: Any, name: str) -> float:
    try:
        share = float(value[:-1]) / 100 if isinstance(value, str) and value.endswith("%") else float(value)
    except (TypeError, ValueError):
        share = -1.0
    if isinstance(value, bool) or not share >= 0:
        raise UsageError(f"{name} takes a share of the needed call time, 0 or more, such as 0.2 or 20%, not {value!r}")
    return share
