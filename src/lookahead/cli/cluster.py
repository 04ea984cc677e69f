"""`lookahead cluster`: lays out, starts and stops nodes."""

from __future__ import annotations

import contextlib
import shlex
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import click

from lookahead.cli.options import cluster_folder as _folder
from lookahead.cli.teams import team
from lookahead.cli.tokens import token
from lookahead.core.config import FILE_NAME, PORTS, Config, Quota, check_quotas, load
from lookahead.core.errors import UsageError
from lookahead.core.quotas import check_cancellable

_COUNT = click.IntRange(1, 2000)


def _layout_options(command: Callable[..., Any]) -> Callable[..., Any]:
    options = [
        _folder,
        click.option("--runners", type=click.IntRange(0, 2000), help="Default: 3."),
        click.option("--gateways", type=_COUNT, help="Default: 3."),
        click.option("--relays", type=click.IntRange(0, 2000), help="Default: one for each gateway."),
        click.option("--zones", type=_COUNT, help="Spread each role's nodes over this many zones. Default: none."),
        click.option(
            "--quota", "sizes", multiple=True, metavar="NAME=N", help="Calls at once. Or NAME=N,600rpm,90000tpm."
        ),
        click.option("--cancellable", multiple=True, metavar="NAME", help="Its server frees a slot on a hang-up."),
        click.option("--tls/--no-tls", default=None, help="Default: on if any host is not loopback."),
        click.option("--postgres", metavar="CONNINFO", envvar="LOOKAHEAD_POSTGRES", help="Use an existing PostgreSQL."),
        click.option(
            "--trust-scripts", is_flag=True, default=None, help="Run scripts even where the secret cannot be hidden."
        ),
    ]
    for option in reversed(options):
        command = option(command)
    return command


_patience = click.option(
    "--timeout",
    type=click.FloatRange(0),
    default=600.0,
    help="Seconds for each node to finish its work, after which its runs resume elsewhere. Default: 600.",
)


@click.group()
def cluster() -> None:
    """Start, watch and stop a cluster."""


cluster.add_command(token)
cluster.add_command(team)


@cluster.command()
@_layout_options
def up(folder: Path, sizes: tuple[str, ...], cancellable: tuple[str, ...], **options: Any) -> None:
    """Start this machine's nodes, and return when they are ready.

    A new folder gets a cluster.toml with every node on loopback. In an existing one, the cluster carries on from its
    disks, and options change its cluster.toml.

    PostgreSQL's programs are looked for on PATH first, in the major version that made the disks. Each node's log
    rotates at 16 MiB, which can lose a line, and three copies are kept.
    """
    from lookahead.cluster import control, layout

    given = {name: value for name, value in options.items() if value is not None}
    if (folder / FILE_NAME).exists() or folder.is_file():
        config = load(folder)
        config = _amend(config, _quotas(sizes, cancellable, config.quotas), given)
    else:
        config = layout.create(folder, quotas=_quotas(sizes, cancellable, {}), **given)
    _warn_of_zones(config)
    with _start_errors():
        control.up(config)
    url = config.api_urls[0]
    click.echo(f"The cluster is ready. Its web page is at {url}/")
    click.echo(f"Run a script with: lookahead submit --cluster {shlex.quote(config.path)} --wait SCRIPT")
    click.echo(f"A team needs a token from `lookahead cluster token create`, and LOOKAHEAD_URL={url}")


@cluster.command()
@_layout_options
@click.option("--host", "hosts", multiple=True, metavar="NODE=ADDRESS", help="Where a node, such as store2, will run.")
def init(
    folder: Path, sizes: tuple[str, ...], cancellable: tuple[str, ...], hosts: tuple[str, ...], **options: Any
) -> None:
    """Write a cluster.toml for several machines, and start nothing."""
    from lookahead.cluster import layout
    from lookahead.core.config import is_loopback

    placed = {name: host for name, _, host in (flag.partition("=") for flag in hosts)}
    if not all(placed.values()):
        raise UsageError("write --host NODE=ADDRESS, such as --host store2=10.0.0.2")
    given = {name: value for name, value in options.items() if value is not None}
    config = layout.create(folder, quotas=_quotas(sizes, cancellable, {}), hosts=placed, **given)
    _warn_of_zones(config)
    unplaced = [node.name for node in config.nodes if is_loopback(node.host)]
    if unplaced and len(unplaced) < len(config.nodes):
        click.echo(f"These are on loopback, which other machines cannot reach: {', '.join(unplaced)}", err=True)
    if config.postgres is None and not config.of_role("archive"):
        _tell("A restore will lose what came after its backup, unless you add an archive: see `cluster add-archive`.")
    click.echo(f"Wrote {config.path}. Copy it to each machine, and start its nodes: by systemd, or by `cluster up`.")


@cluster.command()
@click.argument("sizes", metavar="[NAME=N]...", nargs=-1)
@_folder
@click.option("--cancellable", multiple=True, metavar="NAME", help="Its server frees a slot on a hang-up.")
@click.option("--remove", multiple=True, metavar="NAME", help="Lift all of this quota's limits.")
def quota(sizes: tuple[str, ...], folder: Path, cancellable: tuple[str, ...], remove: tuple[str, ...]) -> None:
    """Change quotas while the cluster runs, and print them all.

    Write each as for --quota: model=32, model=600rpm,90000tpm, or 'model[gpt-5*]=8000otpm'. A limit that is not given
    stays as it is. The change outlasts restarts.
    """
    from lookahead.cluster.quotas import change
    from lookahead.quota.limit import RATES, parse_quotas

    parse_quotas(sizes)
    if remove and (sizes or cancellable):
        raise UsageError("--remove lets all calls that wait for that quota go at once, so give it by itself")
    amend = partial(_without, remove) if remove else partial(_quotas, sizes, cancellable)
    quotas, late = change(load(folder), amend if sizes or cancellable or remove else None)
    for name, each in sorted(quotas.items()):
        limits = zip((each.slots, *each.rates), ("", *RATES.values()), strict=False)
        terms = ",".join(f"{size}{unit}" for size, unit in limits if size)
        click.echo(f"{name}={terms or 'unlimited'}{' (cancellable)' if each.cancellable else ''}")
    if late:
        _tell(f"These gateways have not answered, and will obey from their next beat: {', '.join(late)}")


@cluster.command()
@_folder
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def ps(folder: Path, as_json: bool) -> None:
    """List the nodes. A node has a pid while it runs on this machine."""
    from lookahead.cli.printing import print_table
    from lookahead.client.command import print_json
    from lookahead.cluster import control

    nodes = control.ps(load(folder))
    if as_json:
        print_json(nodes)
    else:
        zone = ["zone"] if any(node.get("zone") for node in nodes) else []
        columns = ("name", "role", "host", *zone, "pid", "state")
        print_table(tuple(map(str.upper, columns)), (tuple(str(node[c] or "-") for c in columns) for node in nodes))


@cluster.command()
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@_folder
@click.option("--wait/--no-wait", default=True, help="Wait until it is ready, or needs other nodes. The default.")
def start(names: tuple[str, ...], folder: Path, wait: bool) -> None:
    """Start a node that is not running."""
    from lookahead.cluster import control

    with _start_errors():
        for name, health in control.start(load(folder), *names, wait=wait).items():
            click.echo(f"{name}: {health.state}")


@cluster.command()
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@_folder
@click.option("--timeout", type=click.FloatRange(0), default=float("inf"), help="Kill it after this many seconds.")
def stop(names: tuple[str, ...], folder: Path, timeout: float) -> None:
    """Drain a node: it takes no more work, finishes what it has, and exits."""
    from lookahead.cluster import control

    control.stop(load(folder), *names, seconds=timeout, report=_tell)


@cluster.command("wait")
@click.argument("names", metavar="[NAME]...", nargs=-1)
@_folder
def wait_for(names: tuple[str, ...], folder: Path) -> None:
    """Wait until nodes on any machine are ready, by default all."""
    from lookahead.cluster import control

    with _start_errors():
        control.wait(load(folder), *names)


@cluster.command()
@click.argument("names", metavar="[NAME]...", nargs=-1)
@_folder
@_patience
def restart(names: tuple[str, ...], folder: Path, timeout: float) -> None:
    """Restart nodes one at a time, by default all that run on this machine. No run is lost.

    After --timeout a runner's scripts move. One that cannot move is killed up to 90 s later.
    """
    from lookahead.cluster import control

    with _start_errors():
        control.restart(load(folder), names, click.echo, timeout)


@cluster.command()
@_folder
@click.option("--timeout", type=click.FloatRange(0), default=10.0, help="Seconds for calls in flight. Default: 10.")
def down(folder: Path, timeout: float) -> None:
    """Stop all of this machine's nodes. Unfinished runs go on after the next `up`."""
    from lookahead.cluster import control

    control.down(load(folder), timeout)


@cluster.command("add-runners")
@click.argument("number", type=_COUNT, default=1)
@_folder
@click.option("--host", metavar="ADDRESS", help="The machine that they will run on. Default: this one.")
@click.option("--zone", metavar="NAME", help="Default: that of their machine, or the zones with the fewest runners.")
@click.option("--start/--no-start", default=True, help="--no-start leaves that to systemd.")
def add_runners(number: int, folder: Path, host: str | None, zone: str | None, start: bool) -> None:
    """Add runners to cluster.toml, and start them if they belong on this machine."""
    _add_nodes(folder, "runner", number, host, start, zone)


@cluster.command("add-relays")
@click.argument("number", type=_COUNT, default=1)
@_folder
@click.option("--host", metavar="ADDRESS", help="The machine that they will run on. Default: this one.")
@click.option("--zone", metavar="NAME", help="Default: that of their machine, or the zones with the fewest relays.")
@click.option("--start/--no-start", default=True, help="--no-start leaves that to systemd.")
def add_relays(number: int, folder: Path, host: str | None, zone: str | None, start: bool) -> None:
    """Add relays to cluster.toml, and start them if they belong on this machine. No other node has to restart."""
    _add_nodes(folder, "relay", number, host, start, zone)


@cluster.command("add-gateway")
@_folder
@click.option("--host", metavar="ADDRESS", help="The machine that it will run on. Default: this one.")
@click.option("--start/--no-start", default=True, help="--no-start leaves that to systemd.")
def add_gateway(folder: Path, host: str | None, start: bool) -> None:
    """Add a gateway to cluster.toml, and start it if it belongs on this machine. No other node has to restart."""
    _add_nodes(folder, "gateway", 1, host, start)


@cluster.command("add-archive")
@_folder
@click.option("--host", metavar="ADDRESS", help="A machine with no store node. Default: this one.")
@click.option("--start/--no-start", default=True, help="--no-start leaves that to systemd.")
def add_archive(folder: Path, host: str | None, start: bool) -> None:
    """Add a node that keeps the store's log, so that a restore loses nothing after its backup."""
    _add_nodes(folder, "archive", 1, host, start)


def _warn_of_zones(config: Config) -> None:
    from lookahead.cluster.zones import weak_spots

    for warning in weak_spots(config):
        _tell(warning)


def _add_nodes(folder: Path, role: str, number: int, host: str | None, start: bool, zone: str | None = None) -> None:
    from lookahead.cluster import control, layout

    config = layout.add_nodes(load(folder), role, number, host, zone)
    added = config.of_role(role)[-number:]
    if start and control.is_here(added[0]):
        with _start_errors():
            control.start(config, *(node.name for node in added))
    click.echo("\n".join(node.name for node in added))


@cluster.command()
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@_folder
@_patience
def remove(names: tuple[str, ...], folder: Path, timeout: float) -> None:
    """Drain runners or relays, or stop an archive node, and take them out of cluster.toml."""
    from lookahead.cluster import control

    config = load(folder)
    for name in names:
        if config.node(name).role not in ("runner", "relay", "archive"):
            raise UsageError(
                f"{name} is not a runner or a relay: stop it, edit {config.path} on every machine, and restart them"
            )
    control.remove(config, names, timeout, _tell)


@cluster.command()
@click.argument("name")
@_folder
def node(name: str, folder: Path) -> None:
    """Run one node in the foreground, as under systemd. On SIGTERM it hands over its runs."""
    from lookahead.cluster.node import run

    config = load(folder)
    if config.node(name).role == "gateway":
        from lookahead.web.app import mounter

        run(config, config.node(name), mounter(config, config.node(name)))
    else:
        run(config, config.node(name))


@cluster.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@_folder
def backup(file: Path, folder: Path) -> None:
    """Copy the store to FILE, while the cluster runs.

    FILE is a pg_dump with the bucket's objects and a checksum. If the bucket is down or has lost an object, the command
    fails, and saves the rest as FILE.incomplete, which can be restored.
    """
    from lookahead.cluster.backup import backup

    backup(load(folder), file)


@cluster.command()
@click.argument("file", required=False, type=click.Path(exists=True, dir_okay=False, path_type=Path))
@_folder
@click.option("--replace", is_flag=True, help="Replace the store though it has runs.")
@click.option("--backup-only", is_flag=True, help="Go back to FILE, and forget all that came after it.")
@click.option(
    "--chain", type=click.Path(path_type=Path), help="A chain of the archive to use, in place of the fullest."
)
@click.option("--work-dir", type=click.Path(file_okay=False, path_type=Path), help="Where to save the replaced store.")
def restore(
    file: Path | None, folder: Path, replace: bool, backup_only: bool, chain: Path | None, work_dir: Path | None
) -> None:
    """Restore the store from the backup FILE and on to the end of its archive, while no gateway runs.

    Either is enough by itself. If anything may be missing, unfinished runs are parked until they are settled.

    Nothing is taken to be missing only if every gateway was stopped while the archive ran, and their disks are on this
    machine. Otherwise a cancelled or failed run also parks when it is resumed.

    The archive keeps chains, each a copy of the store with the log that follows it, and the fullest is used. FILE adds
    its runs that were deleted since, outside any batch, and those whose objects the bucket has lost. If each source has
    runs that another lacks, you are asked to choose. `fetch-archive` gets a chain from the bucket.

    Unless nothing is missing, a readable store that is replaced is kept as lookahead-replaced-TIME.backup, in the
    archive node's folder or --work-dir. To undo the restore, restore that file with --backup-only.
    """
    from lookahead.cluster.recovery import Restore

    restoring = Restore(load(folder), replace, click.echo, work_dir)
    if not backup_only:
        restoring.from_all_sources(file, chain)
    elif file is None or chain is not None:
        raise UsageError("--backup-only restores a file alone: name the file, and leave out --chain")
    else:
        restoring.from_file_alone(file)


@cluster.command("fetch-archive")
@click.argument("chain", type=click.Path(path_type=Path))
@_folder
@click.option("--copy", metavar="NAME", help="Which copy, if the bucket has several.")
def fetch_archive(chain: Path, folder: Path, copy: str | None) -> None:
    """Fetch the archive's copy from the bucket into the new folder CHAIN, for `restore --chain`.

    That copy is updated every 10 s, and outlasts a lost archive by keep_runs_hours and a day.
    """
    import asyncio

    from lookahead.cluster import archive_copy
    from lookahead.core.parking import moment

    ended = asyncio.run(archive_copy.fetch(load(folder), chain, copy))
    click.echo(f"Fetched the archive up to {moment(ended)}. Restore it with --chain {chain}.")


@cluster.command()
@_folder
def repair(folder: Path) -> None:
    """Copy back from the archive the rows that every replica has lost. An archive node does this by itself.

    Until then, reads of those runs wait, and `backup` fails. Run this on the archive's machine. Delete any run that it
    cannot make whole, or restore a backup.
    """
    from lookahead.cluster.recovery import repair_store
    from lookahead.report.summary import printable

    repaired, damaged = repair_store(load(folder))
    click.echo(f"Repaired: {printable(', '.join(repaired)) or 'no run'}")
    if damaged:
        raise click.ClickException(f"the archive cannot make these runs whole: {printable(', '.join(damaged))}")


@cluster.command("rotate-secret")
@_folder
def rotate_secret(folder: Path) -> None:
    """Replace the secret, and restart this machine's nodes. Stored runs and backups stay readable.

    If this is cut short, run it again on the same machine. If PostgreSQL is your own, change its password yourself.
    """
    from lookahead.cluster.rotation import rotate_secret

    with _start_errors():
        elsewhere = rotate_secret(config := load(folder))
    click.echo(f"{config.path} has a new secret. Give the file to everyone who had the old one. Tokens stay valid.")
    if elsewhere:
        click.echo(f"Copy it to every machine, and then start or restart: {', '.join(elsewhere)}")


@cluster.command()
@_folder
def certificate(folder: Path) -> None:
    """Print the certificate that a browser or Prometheus must trust when TLS is on."""
    from lookahead.core.tls import authority

    click.echo(authority(load(folder), for_outsiders=True), nl=False)


def _tell(text: str) -> None:
    click.echo(text, err=True)


@contextlib.contextmanager
def _start_errors() -> Iterator[None]:
    from lookahead.cluster.control import StartError

    try:
        yield
    except StartError as error:
        raise click.ClickException(str(error)) from None


def _quotas(sizes: tuple[str, ...], cancellable: tuple[str, ...], before: dict[str, Quota]) -> dict[str, Quota]:
    from lookahead.quota.limit import parse_quotas

    slots, rates = parse_quotas(sizes)
    quotas = dict(before)
    for name in [*slots, *rates]:
        given = Quota(slots.get(name), False, *rates.get(name, ()))._asdict()
        quotas[name] = before.get(name, Quota())._replace(**{limit: size for limit, size in given.items() if size})
    check_cancellable(cancellable, quotas)
    for name in cancellable:
        quotas[name] = quotas.get(name, Quota())._replace(cancellable=True)
    check_quotas(quotas)
    return quotas


def _without(names: tuple[str, ...], before: dict[str, Quota]) -> dict[str, Quota]:
    quotas = dict(before)
    for name in set(names):
        if quotas.pop(name, None) is None:
            raise UsageError(f"--remove {name}: no quota has that name; `lookahead cluster quota` lists them")
    return quotas


def _amend(config: Config, quotas: dict[str, Quota], given: dict[str, Any]) -> Config:
    """Apply `up`'s options to a cluster that already has a cluster.toml."""
    from lookahead.cluster import layout
    from lookahead.cluster.node import pid_of

    for setting in ("tls", "postgres", "trust_scripts"):
        if given.get(setting, getattr(config, setting)) != getattr(config, setting):
            flag = setting.replace("_", "-")
            raise UsageError(f"--{flag} differs from {config.path}: edit that file, or choose another --dir")
    zones = {node.zone for node in config.nodes} - {""}
    if "zones" in given and len(zones) != min(given["zones"], max(len(config.of_role(role)) for role in PORTS)):
        raise UsageError(f"--zones differs from {config.path}: edit each node's zone there, or choose another --dir")
    roles = [role for role in ("gateway", "relay", "runner") if f"{role}s" in given]
    extra = {role: given[f"{role}s"] - len(config.of_role(role)) for role in roles}
    if quotas == config.quotas and not any(extra.values()):
        return config
    if any(pid_of(config, node) for node in config.nodes):
        raise UsageError(
            f"these options differ from {config.path}, and that cluster is running: leave them out, "
            "change a quota with `lookahead cluster quota`, or run `lookahead cluster down` first"
        )
    for role, number in extra.items():
        if number < 0:
            config = layout.remove_nodes(config, [node.name for node in config.of_role(role)[number:]])
        elif number > 0:
            config = layout.add_nodes(config, role, number)
    return layout.set_quotas(config, quotas)
