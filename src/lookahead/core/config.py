"""cluster.toml: the one file that every node and client of a cluster reads.

`submit` loads it on every call, so this module imports little.
"""

from __future__ import annotations

import os
import re
import tomllib
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

from lookahead.core import fixed_models
from lookahead.core.errors import UsageError, likeliest
from lookahead.core.quotas import MOST, Rated, check_apart, rated, selector_of

if TYPE_CHECKING:
    import ssl

VERSION = 1
FILE_NAME = "cluster.toml"
KEPT_OUT_OF_GIT = f"/.gitignore\n/{FILE_NAME}\n/data/\n/logs/\n/run/\n"  # In a folder made for a cluster.
REPLICAS = 3
ZONE_FORM = r"[\w.-]{0,63}"
BAD_ZONE = "a zone's name is up to 63 letters, digits, dots, - and _, such as us-east-1a: rename it"
PORTS = {
    "gateway": ("api", "channel"),
    "relay": ("channel",),
    "runner": (),
    "store": ("sql", "patroni", "gate"),
    "etcd": ("client", "peer", "gate"),
    "archive": ("gate",),
}
"""The roles, and the ports that each listens on."""


class Quota(NamedTuple):
    slots: int | None = None  # None is unlimited.
    cancellable: bool = False
    requests_per_minute: int | None = None
    tokens_per_minute: int | None = None
    input_tokens_per_minute: int | None = None
    output_tokens_per_minute: int | None = None

    @property
    def rates(self) -> Rated:
        return rated(*self[2:])


class Node(NamedTuple):
    name: str
    role: str
    host: str  # Where other nodes and clients reach it.
    listen: str  # The address that it binds.
    ports: dict[str, int]
    data: str  # Holds all of its durable state.
    capacity: int | None = None  # Most scripts at once on a runner. None leaves it to the runner.
    zone: str = ""  # Nodes of one zone may be lost together.
    # If false, relays send all this runner's requests, which then outlive it and die with them. That suits a runner
    # that is often lost without notice, or whose address servers refuse. See journal/who-sends-calls.md.
    sends_calls: bool = True

    def address(self, port: str) -> str:
        return join_address(self.host, self.ports[port])


class ObjectStore(NamedTuple):
    """A bucket of an S3-compatible server."""

    endpoint: str
    bucket: str
    access_key_id: str
    secret_access_key: str
    region: str = "us-east-1"
    prefix: str = ""

    def __repr__(self) -> str:
        return f"<ObjectStore {self.bucket}>"


class Config(NamedTuple):
    path: str
    secret: str
    nodes: tuple[Node, ...]
    quotas: dict[str, Quota]
    tls: bool = False
    keep_runs_seconds: float = 7 * 24 * 3600.0
    longest_call_seconds: float = 30.0  # How long a dead gateway's calls may go on at their server.
    postgres: str | None = None  # The connection string of an existing PostgreSQL, in place of store nodes.
    keys: tuple[str, ...] = ()  # The data keys, wrapped by the secret: see `core.data_keys`.
    trust_scripts: bool = False  # A runner that cannot hide the secret from its scripts may run them all the same.
    seal_after_seconds: float = 8 * 60.0  # At most so long does a finished run stay as rows.
    object_store: ObjectStore | None = None  # Where sealed runs go, in place of PostgreSQL.
    quota_revision: int = 0  # As in `cluster.quotas`.
    lease_seconds: float | None = None  # For which a gateway starts calls with no word from the store.
    fixed_marks: tuple[tuple[str, str], ...] = ()  # Of `fixed_models`: a team, or "" for every run, and a mark.

    def __repr__(self) -> str:
        return f"<Config {self.path}>"

    @property
    def folder(self) -> str:
        return os.path.dirname(self.path)

    def of_role(self, role: str) -> tuple[Node, ...]:
        return tuple(node for node in self.nodes if node.role == role)

    def node(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise UsageError(f"{self.path} has no node {name!r}{_suggestion(name, [node.name for node in self.nodes])}")

    def key(self, purpose: str) -> bytes:
        """32 bytes derived from the secret, which tell nothing of it or of another purpose's key.

        They change when the secret is rotated, so whatever is stored needs `data_keys` instead.
        """
        import hmac

        return hmac.digest(self.secret.encode(), purpose.encode(), "sha256")

    def data_keys(self, purpose: str) -> list[bytes]:
        """32 bytes derived from each data key, oldest first. A rotation adds one, and changes none."""
        import hmac

        from lookahead.core.data_keys import unwrap

        return [hmac.digest(key, purpose.encode(), "sha256") for key in unwrap(self)]

    def folder_salt(self, team: str = "") -> bytes:
        """Return what is hashed with a team's shipped folders, so that a hash tells others nothing of a folder."""
        return self.data_keys(f"folder names {team}".strip())[0][:16]

    def api_url(self, gateway: Node) -> str:
        return f"{'https' if self.tls else 'http'}://{gateway.address('api')}"

    @property
    def api_urls(self) -> tuple[str, ...]:
        return tuple(map(self.api_url, self.of_role("gateway")))

    def client_tls(self) -> ssl.SSLContext | None:
        """For connecting to a gateway's ports. None if the cluster does not use TLS."""
        if not self.tls:
            return None
        from lookahead.core.tls import client_context

        return client_context(self)

    def server_tls(self, node: Node) -> ssl.SSLContext | None:
        if not self.tls:
            return None
        from lookahead.core.tls import server_context

        return server_context(self, node)

    def conninfo(self, *replicas: Node) -> str:
        """A libpq connection string for the given store replicas, by default all. It holds the password."""
        if self.postgres is not None:
            return self.postgres
        replicas = replicas or self.of_role("store")
        text = (
            f"host={','.join(node.host for node in replicas)} "
            f"port={','.join(str(node.ports['sql']) for node in replicas)} "
            f"user=lookahead dbname=postgres password={self.key('postgres').hex()} gssencmode=disable "
        )
        # Channel binding makes the server prove that it knows the password too, so no certificate file is needed.
        # If there is a ~/.postgresql/root.crt, libpq checks the server against it, unless it is given another path.
        tls = "sslmode=require channel_binding=require sslrootcert=/dev/null/none"
        return text + (tls if self.tls else "sslmode=disable")


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(host: str) -> bool:
    return host in ("localhost", "::1") or re.fullmatch(r"127(\.\d+){3}", host) is not None


def load(path: str | os.PathLike[str]) -> Config:
    """Read and check a cluster.toml, given it or its folder."""
    path = os.path.abspath(path)
    if os.path.isdir(path):
        path = os.path.join(path, FILE_NAME)
    try:
        with open(path, "rb") as file:
            document = tomllib.loads(file.read().decode("utf-8-sig"))
    except FileNotFoundError:
        raise UsageError(
            f"{path} does not exist: `lookahead cluster up --dir DIR` writes DIR/{FILE_NAME}, "
            "or copy it from a machine of the cluster"
        ) from None
    except OSError as error:
        raise UsageError(f"cannot read {path} ({error.strerror}): use the account that owns the cluster") from None
    except UnicodeDecodeError:
        raise UsageError(f"{path} is not UTF-8 text: save it as UTF-8") from None
    except tomllib.TOMLDecodeError as error:
        raise UsageError(f"{path} is not valid TOML: {error}. Correct that line") from None
    return parse(document, path)


def parse(document: dict[str, Any], path: str) -> Config:
    top = _Table(document, path, "")
    version = top.need("version", int)
    if version != VERSION:
        top.fail(f"version is {version}, but this lookahead reads version {VERSION}: install the cluster's release")
    top.allow(
        *("version", "secret", "keys", "tls", "trust_scripts", "keep_runs_hours", "longest_call_seconds"),
        *("lease_seconds", "seal_after_minutes", "object_store", "fixed_models", "teams"),
        *("postgres", "quota_revision", "quotas", "nodes"),
    )
    secret = top.need("secret", str)
    if not re.fullmatch(r"[!-~]{20,}", secret):
        top.fail("secret must be 20 or more ASCII characters with no spaces: `openssl rand -hex 32` makes one")
    keys = top.get("keys", list) or []
    if not all(type(key) is str and re.fullmatch(r"([0-9a-f]{2})+", key) for key in keys):
        top.fail("keys is not as `lookahead cluster rotate-secret` wrote it: copy the file from another machine")
    nodes = tuple(_node(name, table) for name, table in top.tables("nodes"))
    config = Config(path, secret, nodes, {name: _quota(table) for name, table in top.tables("quotas")})
    tls = top.get("tls", bool)
    hours = top.positive("keep_runs_hours", float)
    minutes = top.positive("seal_after_minutes", float)
    config = config._replace(
        tls=not all(is_loopback(node.host) and is_loopback(node.listen) for node in nodes) if tls is None else tls,
        keep_runs_seconds=hours * 3600.0 if hours else config.keep_runs_seconds,
        longest_call_seconds=top.positive("longest_call_seconds", float) or config.longest_call_seconds,
        lease_seconds=_lease(top),
        postgres=top.get("postgres", str),
        keys=tuple(keys),
        quota_revision=top.positive("quota_revision", int) or 0,
        trust_scripts=top.get("trust_scripts", bool) or False,
        seal_after_seconds=minutes * 60.0 if minutes else config.seal_after_seconds,
        object_store=_object_store(top),
        fixed_marks=_fixed_marks(top),
    )
    check_quotas(config.quotas)
    _check_layout(config, top)
    return config


def _lease(top: _Table) -> float | None:
    seconds: float | None = top.get("lease_seconds", float)
    if seconds is not None and not 3 <= seconds <= 600:
        top.fail(f"lease_seconds is {seconds}: use 3 to 600, or leave it out")
    return seconds


def _fixed_marks(top: _Table) -> tuple[tuple[str, str], ...]:
    found: list[tuple[str, str]] = []
    for team, table in ("", top), *top.tables("teams"):
        if table is not top:
            table.allow("fixed_models")
        hosts = table.get("fixed_models", list) or ()
        try:
            found += ((team, mark) for mark in fixed_models.marks(hosts))
        except UsageError as error:
            table.fail(str(error))
    return tuple(found)


def _object_store(top: _Table) -> ObjectStore | None:
    if (values := top.get("object_store", dict)) is None:
        return None
    table = _Table(values, top.path, "object_store")
    table.allow(*ObjectStore._fields)
    names = [name for name in ObjectStore._fields if name in values or name not in ObjectStore._field_defaults]
    store = ObjectStore(**{name: table.need(name, str) for name in names})
    address = r"https?://([\w.-]+|\[[\w:.]+\])(:\d{1,5})?(/[\w-]+)*/?"
    for text, form, remedy in (
        (store.endpoint, address, "endpoint must be like https://s3.example.com"),
        (store.bucket, r"\w[\w.-]*", "bucket must be the name of a bucket alone, with no s3:// and no slash"),
        (store.prefix, r"(\w[\w.-]*(/|$))*", "prefix must be like teams/lookahead"),
        (store.region, r"[\w-]+", "region must be like us-east-1"),
        (store.access_key_id, r"[!-~]+", "access_key_id must be ASCII with no spaces"),
        (store.secret_access_key, r".+", "secret_access_key must be one line, and not empty"),
    ):
        if not re.fullmatch(form, text, re.ASCII):
            table.fail(remedy)
    return store


def check_quotas(quotas: dict[str, Quota]) -> None:
    """Refuse quotas that a cluster's gateways could not keep to."""
    for name, quota in quotas.items():
        selector_of(name)
        if not name.isprintable():
            raise UsageError(f"the quota {name!a} has a character in its name that cannot be printed")
        if any(size and size > MOST for size in (quota.slots, *quota.rates)):
            raise UsageError(f"the quota {name} is too large: no limit may be above {MOST}")
    check_apart(name for name, quota in quotas.items() if quota.slots or any(quota.rates))


def _quota(table: _Table) -> Quota:
    table.allow(*Quota._fields)
    return Quota(
        table.positive("slots", int),
        table.get("cancellable", bool) or False,
        table.positive("requests_per_minute", int),
        table.positive("tokens_per_minute", int),
        table.positive("input_tokens_per_minute", int),
        table.positive("output_tokens_per_minute", int),
    )


def _node(name: str, table: _Table) -> Node:
    if not re.fullmatch(r"[a-z][a-z0-9_-]{0,39}", name):
        table.fail("a node's name is up to 40 lower-case letters, digits, - and _, and starts with a letter: rename it")
    role = table.need("role", str)
    if role not in PORTS:
        table.fail(f"there is no role {role!r}{_suggestion(role, list(PORTS))}")
    extra = ["capacity", "sends_calls"] if role == "runner" else []
    table.allow("role", "host", "listen", "data", "zone", *extra, *(f"{port}_port" for port in PORTS[role]))
    host = table.get("host", str) or "127.0.0.1"
    listen = table.get("listen", str) or host
    for address in (host, listen):
        if not re.fullmatch(r"[\w.-]+|[0-9a-fA-F]*:[0-9a-fA-F]*:[0-9a-fA-F:.]*", address, re.ASCII):
            table.fail(f"{address!r} is not a host name or an IP address: leave out any scheme, port or brackets")
    ports = {port: table.need(f"{port}_port", int) for port in PORTS[role]}
    for port, number in ports.items():
        if not 0 < number < 65536:
            table.fail(f"{port}_port is {number}: use a port from 1 to 65535")
    data = os.path.join(os.path.dirname(table.path), table.get("data", str) or os.path.join("data", name))
    zone = table.get("zone", str) or ""
    if not re.fullmatch(ZONE_FORM, zone, re.ASCII):
        table.fail(BAD_ZONE)
    sends_calls = table.get("sends_calls", bool) is not False
    return Node(name, role, host, listen, ports, data, table.positive("capacity", int), zone, sends_calls)


def _check_layout(config: Config, top: _Table) -> None:
    if not config.of_role("gateway"):
        top.fail('no node has role = "gateway": add one')
    for role in ("store", "etcd", "archive"):
        count = len(config.of_role(role))
        if config.postgres is not None and count:
            top.fail(f"postgres names an existing database, so remove the {role} nodes, or remove postgres")
        if config.postgres is None and role != "archive" and count != REPLICAS:
            top.fail(f"there are {count} {role} nodes: list {REPLICAS}, or set postgres to an existing database")
    owners: dict[str, str] = {}
    for node in config.nodes:
        for thing in [*map(node.address, node.ports), f"{node.data} on {node.host}"]:
            if thing in owners:
                top.fail(f"{owners[thing]} and {node.name} both use {thing}: change one of them")
            owners[thing] = node.name


def _suggestion(word: str, choices: list[str]) -> str:
    meant = likeliest(word, choices)
    return f": did you mean {meant}?" if meant else f": use one of {', '.join(choices[:20])}"


_KINDS = {
    int: "a whole number",
    float: "a number",
    str: "text in quotes",
    bool: "true or false",
    list: "a list in brackets",
    dict: "a [table]",
}


class _Table:
    """A TOML table whose errors say where it is. They never repeat a value of the wrong type: it may be a secret."""

    def __init__(self, values: dict[str, Any], path: str, name: str) -> None:
        self.values, self.path, self.name = values, path, name

    def fail(self, problem: str) -> NoReturn:
        raise UsageError(f"{self.path}{f' [{self.name}]' if self.name else ''}: {problem}")

    def allow(self, *keys: str) -> None:
        for key in self.values:
            if key not in keys:
                self.fail(f"there is no setting {key!r}{_suggestion(key, list(keys))}")

    def get(self, key: str, kind: type) -> Any:
        value = self.values.get(key)
        if value is not None and type(value) is not kind and (kind, type(value)) != (float, int):
            self.fail(f"{key} must be {_KINDS[kind]}")
        return value

    def need(self, key: str, kind: type) -> Any:
        if key not in self.values:
            self.fail(f"{key} is missing: add it, as {_KINDS[kind]}")
        return self.get(key, kind)

    def positive(self, key: str, kind: type) -> Any:
        value = self.get(key, kind)
        if value is not None and not value > 0:
            self.fail(f"{key} is {value}: make it more than 0, or leave it out")
        return value

    def tables(self, key: str) -> list[tuple[str, _Table]]:
        group = _Table(self.get(key, dict) or {}, self.path, key)
        return [(name, _Table(group.get(name, dict), self.path, f"{key}.{name}")) for name in group.values]
