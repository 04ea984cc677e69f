"""Many running scripts die at once, while others go on."""

from __future__ import annotations

import signal
import time
from math import inf
from typing import NamedTuple, Protocol

from lookahead.chaos.scale import Stage, gaps, wait_for
from lookahead.core.errors import UsageError
from lookahead.quota.machine import State

_CHAINS_LEAD_SECONDS = 8.0


class Blow(Protocol):
    """What happens to the runners."""

    def leave_only_victims(self) -> None: ...
    def add_survivors(self) -> None: ...
    def strike(self) -> float:
        """Returns when that was."""

    def mend(self) -> None: ...


class Signalled:
    """Half of the runners, all on this machine, get a signal."""

    def __init__(self, stage: Stage, number: int) -> None:
        self._cluster, self._number = stage.cluster, number
        runners = stage.cluster.named("runner")
        self._victims, self._survivors = runners[::2], runners[1::2]

    def leave_only_victims(self) -> None:
        self._cluster.signal(self._survivors, signal.SIGKILL)

    def add_survivors(self) -> None:
        self._cluster.start(self._survivors, wait=True)

    def strike(self) -> float:
        return self._cluster.signal(self._victims, self._number)

    def mend(self) -> None:
        self._cluster.signal(self._victims, signal.SIGCONT)
        self._cluster.start(self._victims, wait=True)


class Appointed:
    """An operator starts with the victims alone, adds the other runners, and strikes at a Unix time agreed on."""

    def __init__(self, stage: Stage, at: float) -> None:
        self._stage, self._at = stage, at

    def leave_only_victims(self) -> None:
        if self._all_there():
            raise UsageError("every runner is up: stop those that are to survive, and start them when told to")

    def add_survivors(self) -> None:
        print(f"start the other runners; {self._at - time.time():.0f} s are left", flush=True)
        wait_for(self._all_there, "every runner in cluster.toml")
        self._wait_until(self._at - _CHAINS_LEAD_SECONDS)

    def strike(self) -> float:
        self._wait_until(self._at)
        return self._at

    def mend(self) -> None:
        """That is left to the operator."""

    def _all_there(self) -> bool:
        runners = set(self._stage.cluster.named("runner"))
        views = self._stage.ask_gateways("nodes", "runner")
        return all(runners <= {node["name"] for node in nodes} for nodes in views)

    def _wait_until(self, when: float) -> None:
        if (left := when - time.time()) < 0:
            raise UsageError(f"the scripts were ready {-left:.0f} s too late: agree on a later time")
        time.sleep(left)


class Deaths(NamedTuple):
    guesses: int  # At the server when their scripts died.
    guesses_freed: float  # Seconds until the last slot was free: from the death, or if drained, from the call's end.
    resumed: list[float]  # For each script, seconds until the server had a new request from it.
    restarts: int  # Of all runs. One for each script that died is the least.
    survivors_gaps: list[float]
    survivors_waits: list[float]
    peak: int
    refused: int


def deaths(stage: Stage, blow: Blow, scripts: int, width: int, chains: int, length: int, drain: float = 0) -> Deaths:
    """Each script dies with a needed call and its guesses held at the server.

    The server lets go of them once the guesses are hung up on, or `drain` seconds after they are all being drained.
    """
    sim, quota = stage.sim, stage.config.quotas["model"]
    blow.leave_only_victims()
    doomed, timed = stage.names("doomed", scripts), stage.names("chain", chains)
    sim.script(["hold"] * scripts * width * 3, match="wide start")  # A guess that was pre-empted comes again.
    stage.submit(doomed, "wide.py", width, 1)
    nearly_all = scripts * width - scripts // 50  # On busy cores, a shadow may give way and guess nothing.
    wait_for(lambda: sim.stats()["in_flight"] >= nearly_all, "the scripts' guesses")
    stage.started(doomed)
    blow.add_survivors()
    stage.submit(timed, "chain.py", length)
    stage.started(timed)
    logs = stage.logs()
    guesses = sum(len(logs[run]) - 1 for run in doomed)
    died = blow.strike()
    if quota.cancellable:
        wait_for(lambda: sim.stats()["cancelled"] >= guesses, "the guesses to be hung up on")
    else:
        wait_for(lambda: _draining(stage) >= guesses, "the guesses to be given up")
        time.sleep(drain)
        released = time.time()
        sim.release()
        wait_for(lambda: not _draining(stage), "the guesses' slots")
        freed = time.time() - released
    stage.release_until_ended(doomed + timed)
    logs, stats = stage.logs(), sim.stats()
    blow.mend()
    held = [entry for run in doomed for entry in logs[run] if entry["start"] < died < entry["end"]]
    early = [entry for entry in held if not entry["args"]["prompt"].endswith(" 0")]
    if quota.cancellable:
        freed = max(entry.get("hung_up", inf) for entry in early) - died
    resumed = [min(entry["start"] for entry in logs[run] if entry["start"] > died) - died for run in doomed]
    epochs = {run.id: run.epoch for run in stage.client.list(scripts + chains)}
    restarts = sum(epochs.values()) - len(epochs)
    unhurt = [run for run in timed if epochs[run] == 1]
    survivors = gaps(logs, unhurt), stage.waits(unhurt)
    return Deaths(len(early), freed, resumed, restarts, *survivors, stats["peak"], stats["refused"])


def _draining(stage: Stage) -> int:
    pools = (pool for view in stage.ask_gateways("quota", "model") for pool in view)
    return sum(state == State.DRAINING.value for pool in pools for _, _, state in pool["holders"])
