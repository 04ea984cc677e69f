"""A call's arguments as the trail has them: a digest to compare, and a summary to show. Neither has credentials."""

from __future__ import annotations

import os
import sys
from collections import OrderedDict, deque
from functools import cache
from types import CodeType, SimpleNamespace

from lookahead.core.identity import digest
from lookahead.core.marks import Tool
from lookahead.core.messages import Request
from lookahead.process.origin import is_users
from lookahead.process.own_libraries import msgpack
from lookahead.record import private

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_SHOWN, _SHOWN_OF_CROSSING = 60, 160
_SEARCHED, _SHOWN_OF_FIELD = 4096, 20
_FIELD = r'"([\w.-]+)"\s*:\s*("(?:[^"\\]|\\.)*"|[\w.+-]+)|(?:^|&)([\w.%-]+)=([^&\s]+)'  # Of JSON, or of a form.
_SECRET_FIELD = "(?i)key|pass|pwd|secret|token|auth|sig|code|pin|card|cvc|cvv|session"
_CREDENTIALS = ("api_key", "apikey", "secret", "password", "credential", "auth", "authorization", "headers", "cookies")
_ANY_DATA = {"strict_map_key": False, "unicode_errors": "surrogatepass"}
_BY_TEXT = frozenset({"pathlib", "datetime", "decimal", "fractions", "uuid"})
_EXACT: tuple[tuple[type, Any], ...] = (  # How to read a subclass of each without running its code.
    (int, lambda value: ["int", hex(value)]),
    (str, str.__str__),
    (float, float.__float__),
    (bytes, bytes.__bytes__),
    (tuple, lambda value: [*tuple.__iter__(value)]),
    (list, list.copy),
    (OrderedDict, lambda value: dict(OrderedDict.items(value))),
    (dict, lambda value: dict(dict.items(value))),
)


@cache
def is_credential(name: str) -> bool:
    return name.lower().endswith((*_CREDENTIALS, "token", "credentials"))


def _canonical(value: Any) -> object:
    """Data is compared by value. Anything else, such as a client, counts only by its class."""
    kind = type(value)
    if kind is tuple:
        return list(value)
    if issubclass(kind, set | frozenset):
        return ["set", sorted(_pack(member) for member in value)]
    for base, exact in _EXACT:
        if issubclass(kind, base):
            return exact(value)
    if kind is complex or kind.__module__.partition(".")[0] in _BY_TEXT:
        return [kind.__name__, str(value)]
    if any("_member_map_" in vars(base) for base in kind.__mro__):
        return [kind.__name__, value.name]
    fields = getattr(kind, "__dataclass_fields__", None) or getattr(kind, "__pydantic_fields__", ())
    return [kind.__name__, [getattr(value, name, None) for name in fields if not is_credential(name)]]


def _by_content(value: Any) -> object:
    """As `_canonical`, but an array counts by its bytes, and an object of the script's by its attributes."""
    kind = type(value)
    if kind.__module__ in ("numpy", "array") and hasattr(kind, "tobytes"):
        return [kind.__name__, value.tolist() if getattr(value, "dtype", None) == "O" else value.tobytes()]
    if issubclass(kind, deque):
        return list(value)
    found = _canonical(value)
    file = getattr(sys.modules.get(kind.__module__), "__file__", None)
    if found == [kind.__name__, []] and (kind is SimpleNamespace or (file and is_users(file))):
        fields = getattr(value, "__dict__", {})
        return [kind.__name__, {name: field for name, field in fields.items() if not is_credential(name)}]
    return found


def _pack(value: object, default: Callable[[Any], object] = _canonical) -> bytes:
    """Unless it is strict, the packer asks what it does not know for its `__class__`, which wakes a lazy proxy."""
    try:
        packer = msgpack.Packer(default=default, strict_types=True, unicode_errors="surrogatepass", buf_size=1024)
        data: bytes = packer.pack(value)
    except Exception:  # It contains itself, or has a property that raises.
        return _pack(value) if default is _by_content else _pack(type(value).__name__)
    return data


def _by_secrets_names(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_by_secrets_names(item) for item in value]
    data = value.encode(errors="surrogatepass") if isinstance(value, str) else value
    return private.cut(data) if isinstance(data, bytes) and private.is_in(data) else value


def _with_secrets_named(data: bytes) -> bytes:
    return _pack(_by_secrets_names(msgpack.unpackb(data, object_pairs_hook=list, **_ANY_DATA)))


def fingerprint(value: object) -> str:
    return digest(_pack(value))


class Describer:
    def __init__(self, fresh: bool) -> None:
        """Values that are in the environment are shown by their variable's name."""
        self.folder = os.getcwd() if fresh else ""
        self.are_tools_by_name: Callable[[], bool] = bool  # Asked if the arguments of one hold a secret.
        self._secrets: list[tuple[str, str]] = []
        self._read_environment()

    def _read_environment(self) -> None:
        secrets = {value: f"${name}" for name, value in os.environ.copy().items() if len(value) >= 6}
        self._secrets = sorted((secrets | dict(self._secrets)).items(), key=lambda secret: -len(secret[0]))
        self._longest = max((len(value) for value, _ in self._secrets), default=0)
        self._variables = len(os.environ)

    def call(self, tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[str, str]:
        """The digest and the summary."""
        hidden = _hidden_places(getattr(tool.function, "__code__", None), hasattr(tool.function, "__self__"))
        values = [value for place, value in enumerate(args) if place not in hidden] if hidden else args
        shown = [self._show(value) for value in values]
        named = {name: value for name, value in kwargs.items() if not is_credential(name)}
        shown += [f"{name}={self._show(value)}" for name, value in named.items()]
        left_out = {name: args[place] for place, name in hidden.items() if place < len(args)} | kwargs
        for name, value in left_out.items():
            if name.lower().endswith("_token"):  # Such as `page_token`.
                private.use(_pack(value))
        if private.is_in(data := _pack([list(values), named])) and self.are_tools_by_name():
            data = _with_secrets_named(data)
        return self._digest(data), f"{tool.name}({', '.join(shown[:8])})"

    def crossing(self, asked: object, shown: str) -> tuple[str, str]:
        data = _pack(asked, _by_content)
        if private.is_in(data):  # A key may be rotated before a resume.
            data = _with_secrets_named(data)
        return self._digest(data), self._without_secrets(shown, _SHOWN_OF_CROSSING)

    def _digest(self, data: bytes) -> str:
        if self.folder and os.fsencode(self.folder) in data:
            data = _pack(self._without_folder(msgpack.unpackb(data, object_pairs_hook=list, **_ANY_DATA)))
        return digest(data)

    def request(self, request: Request) -> str:
        scheme, _, rest = request.url.partition("?")[0].partition("://")
        host, slash, path = rest.partition("/")
        address = self._without_secrets(f"{scheme}://{host.rpartition('@')[2]}{slash}{path}")
        return f"{request.method} {address} ({len(request.body)} bytes)"

    def fields(self, request: Request) -> str:
        """For a park: the first fields of its query and body, which tell it from other requests to its address."""
        import re

        text = f"{request.url.partition('?')[2]}&{request.body[:_SEARCHED].decode(errors='replace')}"
        pairs = ((one[1] or one[3], one[2] or one[4]) for one in re.finditer(_FIELD, text))
        shown = [
            f"{name}={value if len(value) <= _SHOWN_OF_FIELD else f'{value[:8]}...{value[-8:]}'}"
            for name, given in pairs
            if not (is_credential(name) or re.search(_SECRET_FIELD, name))
            for value in [self._without_secrets(given, _SEARCHED)]
        ]
        return f" with {', '.join(shown[:8])!r}" if shown else ""

    def _without_folder(self, value: Any) -> Any:
        """Each attempt on a cluster has its folder in another place."""
        if isinstance(value, list | tuple):
            return [self._without_folder(item) for item in value]
        return value.replace(self.folder, "\0") if isinstance(value, str) else value

    def _show(self, value: Any) -> str:
        kind = type(value)
        if issubclass(kind, str):
            return repr(self._without_secrets(value))
        if kind in (bool, float, type(None)) or (kind is int and value.bit_length() < 64):
            return repr(value)
        if kind in (list, tuple, dict, set, bytes):
            return f"<{kind.__name__} of {len(value)}>"
        return f"<{kind.__name__}>"

    def _without_secrets(self, text: str, shown: int = _SHOWN) -> str:
        if self._variables != len(os.environ):  # As after `load_dotenv()`.
            self._read_environment()
        whole, text = len(text), text[: (searched := shown + 3 * self._longest)]  # An escape is three characters.
        for secret, name in self._secrets:
            escaped = map(os.fsdecode, private.escaped(os.fsencode(secret))) if "%" in text else ()
            for form in secret, *escaped:
                text = text.replace(form, name)
        return text[:shown] + ("..." if len(text) > shown or whole > searched else "")


@cache
def _hidden_places(code: CodeType | None, bound: bool) -> dict[int, str]:
    names = code.co_varnames[bound : code.co_argcount] if code else ()
    return {place: name for place, name in enumerate(names) if is_credential(name)}
