"""The faults, and seeded schedules of them. Each fault is a context: it lasts until the context is left."""

from __future__ import annotations

import random
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from fnmatch import fnmatch
from typing import TYPE_CHECKING, NamedTuple

from lookahead.chaos.provider import overload, ration, shrink
from lookahead.chaos.scale import wait_for
from lookahead.chaos.staged import amnesia, usurp
from lookahead.core.errors import UsageError

if TYPE_CHECKING:
    from lookahead.chaos.lab import Lab

Nodes = Sequence[str]
WRITING_SECONDS = 6.0
"""Long enough under load for results to be saved and consumed."""
NOTICE_SECONDS = 30.0
"""From the signal that a spot machine is being taken back until it loses power."""


@contextmanager
def kill(lab: Lab, nodes: Nodes) -> Iterator[None]:
    lab.signal(nodes, signal.SIGKILL)
    yield
    lab.start(nodes)


@contextmanager
def drain(lab: Lab, nodes: Nodes) -> Iterator[None]:
    lab.signal(nodes, signal.SIGTERM)
    wait_for(lambda: not any(lab.nodes()[name]["pid"] for name in nodes), "the node to hand over its work")
    yield
    lab.start(nodes)


@contextmanager
def preempt(lab: Lab, nodes: Nodes) -> Iterator[None]:
    deadline = lab.signal(nodes, signal.SIGTERM) + NOTICE_SECONDS
    while time.time() < deadline and any(lab.nodes()[name]["pid"] for name in nodes):
        time.sleep(1)
    with unplug(lab, nodes):
        yield


@contextmanager
def slow(lab: Lab, nodes: Nodes) -> Iterator[None]:
    over = threading.Event()

    def stutter() -> None:
        while not over.wait(0.1):
            with lab.frozen(nodes):
                over.wait(0.9)

    stutterer = threading.Thread(target=stutter, daemon=True)
    stutterer.start()
    yield
    over.set()
    stutterer.join()


@contextmanager
def pause(lab: Lab, nodes: Nodes) -> Iterator[None]:
    lab.signal(nodes, signal.SIGSTOP)
    yield
    lab.signal(nodes, signal.SIGCONT)


def freeze(lab: Lab, nodes: Nodes) -> AbstractContextManager[None]:
    return lab.frozen(nodes)


def _others(lab: Lab, nodes: Nodes) -> Nodes:
    return [node for node in lab.roles if node not in nodes]


def mute(lab: Lab, nodes: Nodes) -> AbstractContextManager[None]:
    return lab.losing(nodes, _others(lab, nodes))


def deafen(lab: Lab, nodes: Nodes) -> AbstractContextManager[None]:
    return lab.losing(_others(lab, nodes), nodes)


def cut(lab: Lab, nodes: Nodes) -> AbstractContextManager[None]:
    return lab.parted(nodes, _others(lab, nodes))


def unstore(lab: Lab, nodes: Nodes) -> AbstractContextManager[None]:
    return lab.parted(nodes, [node for node in lab.named("store") if node not in nodes])


def estrange(lab: Lab, nodes: Nodes) -> AbstractContextManager[None]:
    return lab.parted(nodes, lab.named("runner"))


@contextmanager
def unplug(lab: Lab, nodes: Nodes) -> Iterator[None]:
    with cut(lab, nodes):
        lab.power_off(nodes)
        yield
    lab.start(nodes)


@contextmanager
def fill(lab: Lab, nodes: Nodes) -> Iterator[None]:
    for node in nodes:
        lab.disks[node].fill()
    over = threading.Event()

    def keep_full() -> None:
        while not over.wait(0.05):
            for node in nodes:
                lab.disks[node].top_up()

    filler = threading.Thread(target=keep_full, daemon=True)
    filler.start()
    if set(nodes) & set(lab.named("store")):
        lab.use_up_log()
    yield
    over.set()
    filler.join()
    for node in nodes:
        lab.disks[node].make_room()
    lab.start(nodes)


@contextmanager
def skew(lab: Lab, nodes: Nodes) -> Iterator[None]:
    for node in nodes:
        lab.machines[node].skew(3600)
    time.sleep(WRITING_SECONDS)
    for node in nodes:
        lab.machines[node].skew(-3600)
    yield
    for node in nodes:
        lab.machines[node].skew(0)


@contextmanager
def wipe(lab: Lab, nodes: Nodes) -> Iterator[None]:
    with unplug(lab, nodes):
        lab.disks[nodes[0]].replace(None)
        yield


@contextmanager
def rewind(lab: Lab, nodes: Nodes) -> Iterator[None]:
    restore = lab.back_up(nodes[0])
    time.sleep(WRITING_SECONDS)
    with unplug(lab, nodes):
        restore()
        yield


def _replicas(lab: Lab, rng: random.Random) -> list[str]:
    primary = lab.primary()
    return [primary, *rng.sample([node for node in lab.named("store") if node != primary], 2)]


TARGETS: dict[str, Callable[[Lab, random.Random], list[str]]] = {
    "runner": lambda lab, rng: rng.sample(lab.named("runner"), 1),
    "runners": lambda lab, rng: lab.named("runner"),
    "gateway": lambda lab, rng: rng.sample(lab.named("gateway"), 1),
    "gateways": lambda lab, rng: lab.named("gateway"),
    "relay": lambda lab, rng: rng.sample(lab.named("relay"), 1),
    "relays": lambda lab, rng: lab.named("relay"),
    "etcd": lambda lab, rng: rng.sample(lab.named("etcd"), 1),
    "two-etcd": lambda lab, rng: rng.sample(lab.named("etcd"), 2),
    "primary": lambda lab, rng: _replicas(lab, rng)[:1],
    "replica": lambda lab, rng: _replicas(lab, rng)[1:2],
    "two-replicas": lambda lab, rng: _replicas(lab, rng)[1:],
    "primary-and-replica": lambda lab, rng: _replicas(lab, rng)[:2],
    "store": _replicas,
    "zone": lambda lab, rng: lab.zone_of(lab.primary()),
    "cluster": lambda lab, rng: list(lab.roles),
    "provider": lambda lab, rng: [],
}
_SINGLE = ("runner", "gateway", "relay", "etcd", "primary", "replica")
_SEVERAL = ("runners", "gateways", "relays", "two-etcd", "two-replicas", "primary-and-replica")
_DISKS = ("etcd", "primary", "replica")


class Kind(NamedTuple):
    apply: Callable[[Lab, Nodes], AbstractContextManager[None]]
    targets: tuple[str, ...]
    meaning: str
    alone: bool = False  # It needs a cluster that is well, and no other fault at the same time.


KINDS = {
    "kill": Kind(kill, _SINGLE + _SEVERAL, "SIGKILL to the node's process group, then a restart"),
    "drain": Kind(drain, ("gateway", "relay"), "SIGTERM, which may park no run, then a restart", alone=True),
    "preempt": Kind(preempt, ("runner",), "SIGTERM, and its machine loses power once it has left, or after 30 s"),
    "slow": Kind(slow, ("runner", "gateway", "relay"), "its machine runs for a tenth of each second"),
    "pause": Kind(pause, _SINGLE, "SIGSTOP to its process group, then SIGCONT"),
    "freeze": Kind(freeze, (*_SINGLE, *_SEVERAL, "zone"), "its whole machine stands still, then wakes"),
    "unplug": Kind(
        unplug, (*_SINGLE, "store", "zone", "cluster"), "its machine loses power: no connection closes, no write syncs"
    ),
    "cut": Kind(
        cut, (*_SINGLE, *_SEVERAL, "zone"), "no packets to or from other nodes; clients and tools still reach it"
    ),
    "mute": Kind(mute, _SINGLE, "one way: what it sends to other nodes is lost"),
    "deafen": Kind(deafen, _SINGLE, "one way: what other nodes send to it is lost"),
    "unstore": Kind(unstore, ("gateway", "primary", "replica"), "cut off from the store's replicas alone"),
    "estrange": Kind(estrange, ("relay",), "cut off from the runners alone"),
    "usurp": Kind(usurp, ("gateway",), "its runs are taken over, and it learns that after its next writes", alone=True),
    "fill": Kind(fill, (*_SINGLE, "store"), "its disk is full"),
    "skew": Kind(
        skew, ("runner", "gateway", "relay", "primary", "replica"), "its clock jumps an hour ahead, then two back"
    ),
    "wipe": Kind(wipe, _DISKS, "it returns with an empty disk", alone=True),
    "rewind": Kind(rewind, _DISKS, "it returns with an old copy of its disk", alone=True),
    "amnesia": Kind(amnesia, ("store",), "two replicas die, and one returns first with an old copy", alone=True),
    "shrink": Kind(shrink, ("provider",), "it takes a quarter of the quota, and refuses more with 429 and Retry-After"),
    "ration": Kind(ration, ("provider",), "it limits requests a minute, and says so in rate-limit headers"),
    "overload": Kind(overload, ("provider",), "it answers every model call with 529"),
}
USURP = "usurp:gateway"
NAMES = [f"{name}:{target}" for name, kind in KINDS.items() for target in kind.targets]


def matching(pattern: str) -> list[str]:
    """A wildcard leaves `USURP` to a trial of its own, since that needs a longer lease than the one that ships."""
    drawn = (name for name in NAMES if pattern.startswith("usurp") or name != USURP)
    if names := [name for name in drawn if fnmatch(name, pattern)]:
        return names
    raise UsageError(f"no fault is called {pattern!r}: `lookahead chaos faults` lists them")


def leave_usurp(patterns: Sequence[str]) -> bool:
    """Tell whether these patterns ask for `USURP`, but only by a wildcard."""
    return any(fnmatch(USURP, each) for each in patterns) and not any(USURP in matching(each) for each in patterns)


def comes_alone(name: str) -> bool:
    return KINDS[name.partition(":")[0]].alone


def schedule(patterns: Sequence[str], rng: random.Random, doubles: float) -> Iterator[list[str]]:
    """Endless steps of one fault or two at once. Every fault has its turn before any comes again."""
    names = list(dict.fromkeys(name for pattern in patterns for name in matching(pattern)))
    harmless = [name for name in names if not comes_alone(name)]
    while True:
        for name in rng.sample(names, len(names)):
            yield [name, rng.choice(harmless)] if name in harmless and rng.random() < doubles else [name]


def aim(lab: Lab, step: Sequence[str], rng: random.Random) -> list[tuple[str, list[str]]]:
    """The nodes of each fault. One that would hit the same node as an earlier one is left out."""
    aimed: list[tuple[str, list[str]]] = []
    for name in step:
        nodes = TARGETS[name.partition(":")[2]](lab, rng)
        if not any(set(nodes) & set(taken) for _, taken in aimed):
            aimed.append((name, nodes))
    return aimed


def inject(lab: Lab, aimed: Sequence[tuple[str, Nodes]], seconds: float) -> None:
    with ExitStack() as stack:
        for name, nodes in aimed:
            stack.enter_context(KINDS[name.partition(":")[0]].apply(lab, nodes))
        time.sleep(seconds)
