"""Carries the script's TLS settings to the gateway, which must accept exactly the servers that the script would.

An `SSLContext` cannot say what was loaded into it, so its methods are made to take notes. Loading a store of roots
takes 20 to 45 ms, and most contexts never connect, since the gateway does. So that is put off until one is used.
"""

from __future__ import annotations

import _thread
import contextlib
import functools
import io
import os
import posix
import re
import ssl
import sys
import weakref
from collections.abc import Callable
from typing import Any

from lookahead.core.marks import hide_runtime_frames
from lookahead.core.messages import Trust
from lookahead.transport import stack

_NOTES = "_lookahead_roots"
_WAITING = "_lookahead_stores"
_NEED_ROOTS = ("_wrap_socket", "_wrap_bio", "get_ca_certs", "cert_store_stats")
_CERTIFI = os.path.join("certifi", "cacert.pem")
_SYSTEM_FILES = ("/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/cert.pem")
_SYSTEM_FOLDERS = ("/etc/ssl/certs", "/etc/pki/tls/certs")
_LARGEST_FILE = 1 << 20
_TRUSTSTORE = "truststore._api"
_CLASSES = "sslsocket_class", "sslobject_class"
_load, _loading = ssl.SSLContext.load_verify_locations, _thread.RLock()

Source = Trust | None
"""One load of roots or choice of ciphers, or None for a setting that only the script's own transport can honour."""


def _stamp(path: str) -> tuple[int, ...] | None:
    try:
        status = posix.stat(path)
    except OSError:
        return None
    return status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns


_INSTALLED_CERTIFI = next(
    filter(None, (_stamp(os.path.join(folder, _CERTIFI)) for folder in sys.path if folder.endswith("-packages"))), None
)
"""Only this file, as it is now, is what a gateway has a copy of. Any other bundle is sent along."""


def hook(module: Any) -> None:
    if module.__name__ == _TRUSTSTORE:
        return stack.watch(_TRUSTSTORE, module, module.SSLContext)
    _take_notes("load_verify_locations", sources_of, _store_at)
    _take_notes("set_default_verify_paths", default_sources, _default_store)
    _take_notes("set_ciphers", lambda ciphers: [Trust((), ciphers=ciphers)])
    for method in "load_cert_chain", "set_ecdh_curve":
        _take_notes(method, lambda *_, **__: [None])
    stack.watch("ssl", ssl, ssl.SSLContext, ssl.SSLSocket, ssl.SSLObject)


def only_take_notes() -> None:
    """For a process that never connects. Loading the roots takes most of the time of making a client."""
    ssl.SSLContext.load_verify_locations = lambda *_, **__: None  # type: ignore[method-assign]
    _take_notes("load_verify_locations", sources_of)


def _take_notes(method: str, describe: Callable[..., list[Source]], store: Any = lambda *_, **__: None) -> None:
    """`store` gives the file and folder, if the call loads only a well-known store."""
    original = getattr(ssl.SSLContext, method)

    @functools.wraps(original)
    def noted(context: ssl.SSLContext, /, *args: Any, **kwargs: Any) -> None:
        try:
            is_client = type(context) is ssl.SSLContext and context.protocol == ssl.PROTOCOL_TLS_CLIENT
            if is_client and (paths := store(*args, **kwargs)):
                _put_off(context, paths)
            else:
                original(context, *args, **kwargs)
        except BaseException as error:
            hide_runtime_frames(error)
            raise
        vars(context).setdefault(_NOTES, []).extend(describe(*args, **kwargs))

    setattr(ssl.SSLContext, method, noted)


def _store_at(cafile: Any = None, capath: Any = None, cadata: Any = None) -> tuple[str | None, str | None] | None:
    if cadata is not None or type(cafile) is not str or not (os.path.isabs(cafile) and os.path.isfile(cafile)):
        return None
    if capath is not None and not (type(capath) is str and os.path.isdir(capath)):
        return None
    return (cafile, capath) if all(source and source.stores for source in sources_of(cafile, capath)) else None


def _default_store() -> tuple[str | None, str | None] | None:
    if os.environ.get("SSL_CERT_FILE") or os.environ.get("SSL_CERT_DIR"):
        return None
    paths = ssl.get_default_verify_paths()
    return (paths.cafile, paths.capath) if paths.cafile or paths.capath else None


def _put_off(context: ssl.SSLContext, paths: tuple[str | None, str | None]) -> None:
    """The methods that need the roots are hidden by attributes of this one context, until the first of them is used."""
    attributes, reference = vars(context), weakref.ref(context)

    def load_and_call(name: str, /, *args: Any, **kwargs: Any) -> Any:
        with _loading:
            for waiting in attributes.pop(_WAITING, ()):
                with contextlib.suppress(OSError):
                    _load(reference(), *waiting)  # type: ignore[arg-type]
            for method in _NEED_ROOTS:
                attributes.pop(method, None)
        try:
            return getattr(reference(), name)(*args, **kwargs)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    with _loading:
        attributes.setdefault(_WAITING, []).append(paths)
        attributes.update((name, functools.partial(load_and_call, name)) for name in _NEED_ROOTS)


@functools.cache
def _system_paths() -> tuple[str, ...]:
    paths = ssl.get_default_verify_paths()
    return tuple(map(os.path.realpath, (paths.openssl_cafile, *_SYSTEM_FILES, paths.openssl_capath, *_SYSTEM_FOLDERS)))


def sources_of(cafile: Any = None, capath: Any = None, cadata: Any = None) -> list[Source]:
    sources = [_source_at(os.fsdecode(path)) for path in (cafile, capath) if path]
    if cadata:
        sources.append(Trust((), cadata) if isinstance(cadata, str) else None)
    return sources


def default_sources() -> list[Source]:
    """What OpenSSL loads by default. Each variable replaces one of the system's two places."""
    file, folder = os.environ.get("SSL_CERT_FILE"), os.environ.get("SSL_CERT_DIR")
    return sources_of(file, folder) + ([] if file and folder else [Trust()])


def _source_at(path: str) -> Source:
    if path.endswith(_CERTIFI) and _INSTALLED_CERTIFI and _stamp(path) == _INSTALLED_CERTIFI:
        return Trust(("certifi",))
    if os.path.realpath(path) in _system_paths():
        return Trust()
    try:
        with io.open(path, encoding="latin-1") as file:
            text = file.read(_LARGEST_FILE)
    except OSError:  # A folder, most likely.
        return None
    # Certificates alone: the file may hold a private key too.
    roots = re.findall(r"(?m)^-----BEGIN CERTIFICATE-----\n[^-]*^-----END CERTIFICATE-----$", text)
    is_plain = 2 * len(roots) == text.count("CERTIFICATE-----")  # Only OpenSSL knows what it makes of any other.
    return Trust((), "\n".join(roots) + "\n") if roots and is_plain and len(text) < _LARGEST_FILE else None


class _Loads(list[Source]):
    """It stands in for a context, and lists the roots that are loaded into it. Any other use fails."""

    __slots__ = ()

    def set_default_verify_paths(self) -> None:
        self.extend(default_sources())

    def load_verify_locations(self, *args: Any, **kwargs: Any) -> None:
        self.extend(sources_of(*args, **kwargs))


def _truststore_sources() -> list[Source]:
    """Return the roots that `truststore` adds to the plain context inside its own, as it connects.

    On Linux it does no more than that. Elsewhere the system judges each certificate, which no gateway can do for it.
    """
    module, loads = sys.modules[_TRUSTSTORE], _Loads()
    with contextlib.suppress(AttributeError, OSError):
        if not module._verify_peercerts_impl.__code__.co_names:
            with module._configure_context(loads):
                return loads
    return [None]


def trust_of(context: Any, more: list[Source] | None = None, verify: bool | None = None) -> Trust | None:
    """All of this context's settings, or None if a gateway could not do the same.

    `more` and `verify` are what a library would load and set just before it connected.
    """
    classes: tuple[str, ...] = ()
    if type(context) is getattr(sys.modules.get(_TRUSTSTORE), "SSLContext", None):
        if any(map(callable, vars(context).values())) or not stack.is_untouched(_TRUSTSTORE):
            return None
        context, more = vars(context).get("_ctx"), (more or []) + _truststore_sources()
        classes = tuple(name for name in _CLASSES if getattr(context, name, object).__module__ == _TRUSTSTORE)
    if type(context) is not ssl.SSLContext or not stack.is_untouched("ssl"):
        return None
    notes = vars(context).get(_NOTES, []) + (more or [])
    if None in notes or context.keylog_filename or context.verify_flags & ssl.VERIFY_CRL_CHECK_LEAF:
        return None
    # Such as `wrap_socket` or `sslsocket_class`. Plain data on a context cannot change what it does.
    ours = classes + (_NEED_ROOTS if _WAITING in vars(context) else ())
    if any(callable(value) and name not in ours for name, value in vars(context).items()):
        return None
    if getattr(context, "_msg_callback", None):
        return None
    check_hostname = context.check_hostname if verify is None else verify
    verify = context.verify_mode != ssl.CERT_NONE if verify is None else verify
    stores = tuple(sorted({store for note in notes for store in note.stores}))
    roots = "".join(dict.fromkeys(note.roots for note in notes))
    if verify and not (stores or roots):
        return None
    ciphers = next((note.ciphers for note in reversed(notes) if note.ciphers), "")
    settings = int(context.verify_flags), int(context.options)
    versions = int(context.minimum_version), int(context.maximum_version)
    if context.protocol not in (ssl.PROTOCOL_TLS_CLIENT, ssl.PROTOCOL_TLS) or 0 < versions[0] < ssl.TLSVersion.TLSv1_2:
        return None
    common_name = context.hostname_checks_common_name
    return Trust(stores, roots, verify, check_hostname, *settings, versions, ciphers, common_name)


def _wrap_bio(context: ssl.SSLContext, incoming: ssl.MemoryBIO, *args: Any, **options: Any) -> ssl.SSLObject:
    """Wrap as usual, and keep the `incoming` buffer at hand, for data that an event loop has left unread."""
    tls = ssl.SSLContext.wrap_bio(context, incoming, *args, **options)
    vars(tls)["incoming"] = incoming
    return tls


@functools.lru_cache(maxsize=64)
def context_for(trust: Trust) -> ssl.SSLContext:
    """The gateway's context. Its own environment has no say in it."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    vars(context)["wrap_bio"] = functools.partial(_wrap_bio, context)
    context.set_alpn_protocols(["http/1.1"])
    context.check_hostname = trust.check_hostname and trust.verify
    context.hostname_checks_common_name = trust.common_name
    if trust.options is not None:
        context.options = ssl.Options(trust.options)
    if trust.versions:
        context.minimum_version, context.maximum_version = map(ssl.TLSVersion, trust.versions)
    if trust.ciphers:
        context.set_ciphers(trust.ciphers)
    if not trust.verify:
        context.verify_mode = ssl.CERT_NONE
        return context
    if trust.flags is not None:
        context.verify_flags = ssl.VerifyFlags(trust.flags)
    if "system" in trust.stores:
        file, folder = (next(filter(test, _system_paths()), None) for test in (os.path.isfile, os.path.isdir))
        if file or folder:
            context.load_verify_locations(file, folder)
    if "certifi" in trust.stores:
        import certifi

        context.load_verify_locations(certifi.where())
    if trust.roots:
        context.load_verify_locations(cadata=trust.roots)
    return context
