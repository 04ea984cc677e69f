"""Writes and edits cluster.toml, keeping the comments that people have added."""

from __future__ import annotations

import fcntl
import os
import secrets
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import Any

import tomlkit

from lookahead.cluster.ports import free_ports
from lookahead.cluster.zones import deal
from lookahead.core import data_keys, disk
from lookahead.core.config import FILE_NAME, KEPT_OUT_OF_GIT, PORTS, REPLICAS, VERSION, Config, Quota, load, parse
from lookahead.core.errors import UsageError

RUNNERS = GATEWAYS = 3


def create(
    folder: str | os.PathLike[str],
    *,
    runners: int = RUNNERS,
    gateways: int = GATEWAYS,
    relays: int | None = None,
    quotas: Mapping[str, Quota] | None = None,
    hosts: Mapping[str, str] | None = None,
    tls: bool | None = None,
    postgres: str | None = None,
    trust_scripts: bool | None = None,
    zones: int = 0,
) -> Config:
    """Write a new cluster.toml with a new secret. `hosts` maps node names to addresses; the rest are on loopback.

    A cluster with `hosts` gets an archive node only if they place it, since it needs a disk of its own.
    There is a relay for each gateway unless `relays` is given, and those that `hosts` leaves out go beside gateways.
    With `zones`, the nodes of each role are dealt in turn to that many zones.
    """
    path = Path(folder, FILE_NAME).absolute()
    try:
        if not path.parent.is_dir():
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            path.with_name(".gitignore").write_text(f"{KEPT_OUT_OF_GIT}/{FILE_NAME}.next\n")
    except OSError as error:
        raise UsageError(f"cannot make the folder {path.parent} ({error.strerror}): choose another --dir") from None
    document: Any = tomlkit.document()
    document.add(tomlkit.comment("Whoever can read this file can run code on the cluster and read its records."))
    document.update(version=VERSION, secret=secrets.token_hex(32))
    chosen = {"tls": tls, "postgres": postgres, "trust_scripts": trust_scripts}
    document.update({key: value for key, value in chosen.items() if value is not None})
    _set_quotas(document, quotas or {})
    document["nodes"] = tomlkit.table(is_super_table=True)
    replicas = 0 if postgres else REPLICAS
    ports = free_ports(path.parent)
    archives = int(not postgres and (not hosts or "archive1" in hosts))
    relays = gateways if relays is None else relays
    counts = {"etcd": replicas, "store": replicas, "gateway": gateways, "relay": relays}
    counts |= {"runner": runners, "archive": archives}
    names = [f"zone{number}" for number in range(1, zones + 1)]
    for role, number in counts.items():
        for zone in deal(names, [], number):
            _add(document, role, ports, None, zone)
    for name, host in (hosts or {}).items():
        if name not in document["nodes"]:
            raise UsageError(f"there is no node {name!r} to give a host: use one of {', '.join(document['nodes'])}")
        document["nodes"][name]["host"] = host
    for number in range(relays):
        if (name := f"relay{number + 1}") not in (hosts or {}):
            gateway = document["nodes"][f"gateway{number % gateways + 1}"]
            document["nodes"][name].update({key: gateway[key] for key in ("host", "zone") if key in gateway})
    with locked(path.parent):
        if path.exists():
            raise UsageError(f"{path} already exists: edit it, or choose another --dir")
        _save(document, path)
    return load(path)


def add_nodes(config: Config, role: str, number: int, host: str | None = None, zone: str | None = None) -> Config:
    """Unless `zone` is given, the nodes join the zone of their host, or else those with the fewest of their role."""
    neighbours = [node for node in config.nodes if node.host == host and node.zone] or config.nodes
    names = [zone] if zone else sorted({node.zone for node in neighbours} - {""})
    ports = free_ports(Path(config.folder))
    with _editing(config) as document:
        for each in deal(names, [node.zone for node in config.of_role(role)], number):
            _add(document, role, ports, host, each)
    return parse(document.unwrap(), config.path)  # Its last nodes are these, whatever others have added since.


def remove_nodes(config: Config, names: Sequence[str]) -> Config:
    with _editing(config) as document:
        for name in names:
            document["nodes"].pop(name, None)
    return load(config.path)


def set_quotas(config: Config, quotas: Mapping[str, Quota], revision: int | None = None) -> Config:
    """Save quotas under the revision that the store has for them, or else under a new one if they differ."""
    if revision is None:
        revision = config.quota_revision if quotas == config.quotas else next_revision(config.quota_revision)
    with _editing(config) as document:
        if revision > document.get("quota_revision", 0):
            document["quota_revision"] = revision
            _set_quotas(document, quotas)
    return load(config.path)


def next_revision(last: int) -> int:
    """Number a change of the quotas by the time, so that it also outranks those that this machine has not heard of."""
    return max(last + 1, time.time_ns() // 1_000_000)


def stage_secret(config: Config) -> Config:
    """Save a new secret and the keys that it wraps beside cluster.toml, and return the settings with them.

    They are on the disk before anything depends on them. If a rotation was cut short, its secret is used again. That
    is not done once cluster.toml has another secret, since the saved keys would lack those that came with it.
    """
    staged = _staged_file(config)
    values = tomlkit.parse(staged.read_text()).unwrap() if staged.exists() else {}
    if values.get("replaces") != fingerprint(config):
        secret = secrets.token_hex(32)
        values = {"replaces": fingerprint(config), "secret": secret, "keys": data_keys.rotate(config, secret)}
        _write(tomlkit.dumps(values), staged)
    return config._replace(secret=values["secret"], keys=tuple(values["keys"]))


def fingerprint(config: Config) -> str:
    """Return a text that tells one secret from another, and gives neither away."""
    return config.key("fingerprint").hex()


def adopt_secret(config: Config) -> Config:
    """Write the secret and keys that `stage_secret` returned into cluster.toml."""
    with _editing(config) as document:
        document.update(secret=config.secret, keys=tomlkit.item(list(config.keys)).multiline(True))
    _staged_file(config).unlink()
    return load(config.path)


def _staged_file(config: Config) -> Path:
    return Path(f"{os.path.realpath(config.path)}.next")


def _set_quotas(document: Any, quotas: Mapping[str, Quota]) -> None:
    for name in document.get("quotas", {}).keys() - quotas.keys():
        del document["quotas"][name]
    for name, quota in quotas.items():
        group = document.setdefault("quotas", tomlkit.table(is_super_table=True))
        group[name] = {key: value for key, value in quota._asdict().items() if value is not None}


def _add(document: Any, role: str, ports: Iterator[int], host: str | None, zone: str) -> None:
    name = next(name for number in count(1) if (name := f"{role}{number}") not in document["nodes"])
    node_ports = {f"{port}_port": next(ports) for port in PORTS[role]}
    document["nodes"][name] = {"role": role, "host": host or "127.0.0.1", **node_ports}
    if zone:
        document["nodes"][name]["zone"] = zone


@contextmanager
def _editing(config: Config) -> Iterator[Any]:
    path = Path(config.path)
    with locked(path.parent):
        document = tomlkit.parse(path.read_text(encoding="utf-8-sig"))
        yield document
        _save(document, path)


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """Commands that overlap take turns at this folder or file. A file is made if there is neither."""
    lock = os.open(path, os.O_RDONLY | (0 if path.exists() else os.O_CREAT), 0o644)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
    finally:
        os.close(lock)


def _save(document: Any, path: Path) -> None:
    parse(document.unwrap(), str(path))
    _write(tomlkit.dumps(document), path)


def _write(text: str, path: Path) -> None:
    """Replace a file whole, so that it survives a power loss. Only its owner can read it."""
    path = path.resolve()  # A link to it stays one.
    with tempfile.NamedTemporaryFile("w", encoding="utf-8", dir=path.parent, delete=False) as file:  # Mode 0600.
        file.write(text)
        file.flush()
        with suppress(FileNotFoundError, PermissionError):  # Root may be editing the file of the nodes' user.
            before = path.stat()
            os.fchown(file.fileno(), before.st_uid, before.st_gid)
        os.fsync(file.fileno())
    os.replace(file.name, path)
    disk.sync(path.parent)
