"""A request is compared with the record by the names of the secrets in it, so those may be rotated before a resume."""

from __future__ import annotations

from lookahead.script.journal import private
from lookahead.script.journal.trail import Input
from lookahead.transport.digests import with_data_kept

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.core.messages import Request
    from lookahead.script.interfaces import Runtime

_KIND = "secrets by name"
_decided: list[bool] = []


def is_by_name(runtime: Runtime) -> bool:
    """Call it for a step that holds a secret. Earlier releases compared the values, so their runs go on doing that."""
    with runtime.journal.lock:
        if not _decided:
            saved = runtime.root.earlier and runtime.root.earlier.inputs.get((-1, _KIND))
            _decided.append(saved[0] if saved else not runtime.is_resuming)
            if not saved:
                runtime.journal.add(Input(0, -1, _KIND, _decided[0]))
    return _decided[0]


def named(data: bytes) -> bytes:
    """Also where a value is escaped for a URL or a form."""
    for value, name in private.known():
        for form in dict.fromkeys((value, *_escaped(value))):
            data = data.replace(form, b"\0%s\0" % name.encode(errors="replace"))
    return data


def comparable(runtime: Runtime, request: Request) -> Request:
    url, body = named(plain := request.url.encode(errors="surrogatepass")), named(request.body)
    if (url != plain or body != request.body) and is_by_name(runtime):
        request = request._replace(url=url.decode(errors="surrogatepass"), body=body)
    elif url != plain:
        return request
    # Runs that began in an earlier format left every `key` and `token` out of their records.
    if "?" in request.url and runtime.crossings.version >= 3 and (kept := with_data_kept(request.url)) != request.url:
        return request._replace(url=kept)
    return request


def _escaped(value: bytes) -> tuple[bytes, ...]:
    if value.translate(None, b"-_.").isalnum():
        return ()
    from urllib.parse import quote, quote_plus

    return quote_plus(value).encode(), quote(value, "").encode(), quote(value).encode()
