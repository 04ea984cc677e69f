"""The runners that are connected to this gateway, and where to put the next run."""

from __future__ import annotations

import asyncio
import logging
import math
import random
import time
import weakref
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, Protocol

from lookahead.calls.couriers import Courier, Couriers
from lookahead.core import machine
from lookahead.core.callers import team_of
from lookahead.core.channel import Channel
from lookahead.core.effort import Effort, typical
from lookahead.core.forms import is_well_formed
from lookahead.core.job import INSTALLER_VARIABLES, READ_AT_START, Job
from lookahead.core.membership import Identity, Ticketed
from lookahead.core.nodes import (
    LOST_SECONDS,
    SILENT_SECONDS,
    Alive,
    Beat,
    Behind,
    Ended,
    Envelope,
    Evict,
    Hello,
    Prepare,
)
from lookahead.core.orders import Counted, disk_of
from lookahead.core.presence import Standstill
from lookahead.core.wire import fit
from lookahead.gateway.members.patience import CROWDED, Patience, Verdicts
from lookahead.store.record import Place
from lookahead.upstream.deadlines import Contact

log = logging.getLogger(__name__)

CHECK_SECONDS = 0.25
_ALIVE_SECONDS = 2.0
_PROBE_SECONDS = 0.75  # After this silence, a runner that has runs is sent something for its kernel to acknowledge.
_OUTLIVED_SECONDS = 1.0  # A gateway that has heard one runner this much later than another is not cut off itself.
_SHAKEN_SECONDS = 10.0  # After a runner has vanished, the others of its zone may be gone too, and not yet missed.
_CROWD_SECONDS = 10.0  # On crowded cores, a runner is slow for so long before its neighbours count as any better.
_REST_SECONDS = 1.0
_CHOICES, _SAMPLE = 8, 32
_MORE_CHOICES = 64  # Only if none of so many will do are all runners looked at.
_FILLING_SECONDS = 20.0
_PREPARING_VARIABLES = (*INSTALLER_VARIABLES, *READ_AT_START)  # A standby gets no others.
_SHOWING_SECONDS = 1.5  # About how long a new script takes to show in its machine's load.
_COLD_COST = 0.5  # In load: a resumed run takes a machine that is this much busier, if its interpreter is warm there.
_START_COST = 0.1  # In load, for each run that has only just resumed on a runner, which starts few at a time.
WARM_SECONDS = 240.0  # Well within the time for which a runner keeps an idle interpreter.
_GATHER_SECONDS = 6.0  # Once one runner has connected, the others that can will have within this time.
_ALONE_SECONDS = 3.0
_MEMORY_SECONDS = 3600.0  # Of a runner that has left, and of the folders that a runner may fetch.
_CALL_SECONDS, _CALLED = 0.01, 2  # So often at most, so many runners are asked for a beat.


class Guest(Protocol):
    """An attempt on a runner."""

    @property
    def is_suspect(self) -> bool: ...
    def hear(self, epoch: int, message: Any) -> None: ...
    def mute(self, silent: bool) -> None: ...
    def evict(self) -> None: ...
    def lose(self, epoch: int | None, reason: str, blame: bool, final: bool = False) -> None: ...


def _note_now(times: dict[str, float], name: str, now: float) -> None:
    """Note a time in a table that has the oldest first, and forget those that are long past."""
    times.pop(name, None)
    times[name] = now
    while times[oldest := next(iter(times))] < now - _MEMORY_SECONDS:
        del times[oldest]


def _check_form(message: Any) -> None:
    """Raise `ValueError`, which ends its connection, if a team's runner has said what would break shared work."""
    is_sound = is_well_formed(message) and (type(message) is not Ticketed or is_well_formed(message.message))
    if is_sound and type(message) is Hello:
        is_sound = message.cores > 0 and (not message.process or is_well_formed(fit(machine.Process, message.process)))
    if not is_sound:
        raise ValueError(f"a team's runner has sent a malformed {type(message).__name__}")


class Machine:
    """The cores that some runners share."""

    def __init__(self, cores: float) -> None:
        self.cores, self.reported = cores, 0.0
        self._added, self._added_at = 0.0, 0.0

    def add(self, cores: float) -> None:
        self._added, self._added_at = self._unseen() + cores, time.monotonic()

    def load_with(self, cores: float) -> float:
        return self.reported + (self._unseen() + cores) / self.cores

    def _unseen(self) -> float:
        """The cost of the scripts that this gateway has only just put here."""
        return self._added * math.exp((self._added_at - time.monotonic()) / _SHOWING_SECONDS)


class Runner:
    def __init__(self, channel: Channel, hello: Hello, host: Machine) -> None:
        self.channel, self.capacity = channel, hello.capacity
        self.name = f"{hello.name}+{hello.member:d}" if hello.member else hello.name
        self.cpu_capacity: int | None = None  # As in `Beat`.
        self.machine, self.zone = host, hello.zone
        self.is_slow, self.effort = False, Effort()
        self.well_at = time.monotonic()  # When it last said that it is not slow.
        self.resuming = Machine(1.0)  # Counts the runs that this gateway has only just resumed here.
        self.suspects = 0  # As it last said: see `gateway.runs.witness`.
        self.warm: dict[str, float] = {}  # When it was last given each program, the oldest first.
        self.boot, self.home = hello.boot, (hello.process, hello.disk)
        self.local = hello.machine == machine.identity()
        self.identity = Identity(hello.name, hello.token, hello.team)
        self.is_vetted = not hello.token  # Until then it gets no runs: see `gateway.front.warrants`.
        self._is_for_one_team = bool(hello.team or hello.lacks_walls)
        self.folders: dict[str, float] = {}  # When it was last allowed to fetch each, the oldest first.
        self.entrust: Callable[[str, int], None] = lambda run, born: None  # Sends it the ticket for a script.
        self.courier: Courier | None = None
        self.leavers: dict[tuple[str, int], Guest] = {}  # Stopped attempts that still have slots, by run and epoch.
        self.guests: dict[str, Guest] = {}
        self.elsewhere = hello.capacity  # Other gateways' scripts. Until its first beat it counts as full.
        self.draining = False
        self.finishing: tuple[str, ...] = ()
        self.rest = 0.0  # Seconds for which it gets no runs, having failed to start one.
        self.silence = 0.0
        self.absence = 0.0  # The part of that silence since it last said that it is only behind.
        self.patience = Patience()
        self._standstill = Standstill(fit(machine.Process, hello.process) if hello.process else None)
        self.heard = self.since = channel.heard
        self.answered = -math.inf  # What `heard` was when it was last sent `Alive`.
        self.pause = 0.0  # What is left of its last `Beat.pause`.

    @property
    def running(self) -> int:
        return self.elsewhere + len(self.guests)

    @property
    def silent(self) -> bool:
        return self.silence >= SILENT_SECONDS

    @property
    def room(self) -> int:
        most = self.capacity if self.cpu_capacity is None else min(self.capacity, self.cpu_capacity)
        return 0 if self.draining or self.silent or self.rest > 0 or not self.is_vetted else max(0, most - self.running)

    @property
    def expected_suspects(self) -> int:
        """With those that are still starting."""
        return max(self.suspects, sum(guest.is_suspect for guest in self.guests.values()))

    @property
    def awaits_word(self) -> bool:
        """Whether to send it `Alive`. One that pauses between its beats gets that no more often than it beats."""
        return bool(self.guests) or self.pause <= 0 or self.answered != self.heard

    def seems_absent(self) -> bool:
        """Tell whether there is evidence that it is gone, and not merely slow. Call this with each check."""
        if self.silence < _PROBE_SECONDS or not self.guests:
            return False
        if not self.channel.backlog:
            self.channel.send(Alive(wants_beat=True))
        return self._standstill.look() or self.channel.acknowledgements.have_stopped

    @property
    def takes_all(self) -> bool:
        return not self._is_for_one_team

    def takes(self, team: str) -> bool:
        return team == self.identity.team or self.takes_all

    def allow_folder(self, bundle: str) -> None:
        _note_now(self.folders, bundle, time.monotonic())

    def is_warm_for(self, program: str) -> bool:
        return time.monotonic() - self.warm.get(program, -math.inf) < WARM_SECONDS

    def note_warm(self, program: str) -> None:
        self.warm.pop(program, None)
        self.warm[program] = time.monotonic()
        while not self.is_warm_for(oldest := next(iter(self.warm))):
            del self.warm[oldest]


class Fleet:
    def __init__(
        self, errands: Callable[[Runner, Any], None], contact: Contact | None = None, couriers: Couriers | None = None
    ) -> None:
        """`errands` takes the messages that are about no live attempt. `contact` is told of the runners' beats."""
        self._errands, self._contact = errands, contact or Contact()
        self._contact.call_runners, self._called_at = self._call_some, -math.inf
        self._couriers = couriers or Couriers()
        self._channels: set[Channel] = set()
        self._verdicts = Verdicts()
        self.runners: list[Runner] = []
        self._zones: Counter[str] = Counter()  # Of those.
        self._of_teams: set[Runner] = set()  # Those that have joined for one team.
        self.admit: Callable[[Runner], bool] = lambda runner: True  # Asked of each runner that calls.
        self.others: dict[type, Callable[[Channel, Any], None]] = {}  # Take other callers, by their first message.
        self.needs_moats = False  # Walls count only where a runner can also keep teams from its network.
        self._machines: weakref.WeakValueDictionary[tuple[str, int], Machine] = weakref.WeakValueDictionary()
        self.vanished: dict[str, float] = {}  # When each runner was hung up on that may still be alive.
        self._shaken_until: dict[str, float] = {}  # By zone.
        self._by_life: dict[tuple[str, str], Runner] = {}  # By name and boot. Only the name is proved by its key.
        self._by_name: dict[str, Runner] = {}
        self._departed: dict[str, float] = {}  # When the connection to each runner last ended.

    def accept(self, channel: Channel) -> None:
        self._channels.add(channel)
        channel.closed.add_done_callback(lambda _: self._channels.discard(channel))
        channel.start(partial(self._greet, channel))

    def close(self) -> None:
        for channel in list(self._channels):
            channel.close()

    def room(self, enough: int, team: str | None = None) -> int:
        """Room for this many more scripts, of a `team` if one is given, counted no further than `enough`."""
        room = 0
        for runner in self.runners:
            room += runner.room if team is None or runner.takes(team) else 0
            if room >= enough:
                return enough
        return room

    def choose(
        self,
        avoid: str | None,
        cores: float = 0.0,
        resumed: str = "",
        suspicions: int = 0,
        team: str = "",
        is_hurried: bool = False,
    ) -> Runner | None:
        """The least pressed of a few. Taking the best of all would send every gateway to the same one.

        `cores` is the script's cost, and `resumed` its program if it has run before. Suspects are kept apart.
        The runner has to take the runs of this `team`, whose own come first.
        A run that `is_hurried` avoids a runner that has just joined, since a long queue fills that at once.
        """

        def fits(runner: Runner) -> bool:
            return runner.room > 0 and runner.takes(team)

        own = [] if suspicions else [runner for runner in self._of_teams if runner.takes(team) and runner.room]
        first = own or self.runners
        few = random.sample(first, len(first) if suspicions else min(_CHOICES, len(first)))
        if resumed and not suspicions and not any(runner.is_warm_for(resumed) and fits(runner) for runner in few):
            warm = [runner for runner in self.runners if runner.is_warm_for(resumed)]
            few += random.sample(warm, min(_CHOICES, len(warm)))
        open_ = [runner for runner in few if fits(runner) and (suspicions or not any(self._misgivings(runner)))]
        if not (open_ or suspicions) and len(self.runners) > _MORE_CHOICES:
            more = random.sample(self.runners, _MORE_CHOICES)
            open_ = [runner for runner in more if fits(runner) and not any(self._misgivings(runner))]
        open_ = open_ or [runner for runner in self.runners if fits(runner)]
        if suspicions > 1:
            open_ = [runner for runner in open_ if not runner.expected_suspects]
        if is_hurried and not suspicions:
            joined_by = asyncio.get_running_loop().time() - _FILLING_SECONDS
            open_ = [runner for runner in open_ if runner.since < joined_by] or open_
        loads = {runner.machine: 0.0 for runner in open_}
        loads = {each: each.load_with(cores) for each in loads}

        def rank(runner: Runner) -> tuple[int, tuple[bool, bool], bool, float, float]:
            cold = _COLD_COST if resumed and not runner.is_warm_for(resumed) else 0.0
            suspects = runner.expected_suspects if suspicions else 0
            load = loads[runner.machine] + cold + (runner.resuming.load_with(0.0) if resumed else 0.0)
            return suspects, self._misgivings(runner), runner.name == avoid, load, runner.running / runner.capacity

        if chosen := min(open_, key=rank, default=None):
            chosen.machine.add(cores)
            chosen.resuming.add(_START_COST if resumed else 0.0)
        return chosen

    def prepare_standby(self, running_on: Runner, job: Job, env: dict[str, str]) -> None:
        """See to it that a run could resume on a warm interpreter: in another zone, or else on another machine."""
        program = job.program
        running_on.note_warm(program)
        if job.team:  # A team's code goes only where its runs do.
            return
        warm = (runner for runner in self.runners if program in runner.warm and runner is not running_on)
        warm = (runner for runner in warm if runner.zone != running_on.zone or len(self._zones) == 1)
        warm = (runner for runner in warm if runner.machine is not running_on.machine or len(self._machines) == 1)
        # As a rule, this ends after a few runners.
        if any(runner.is_warm_for(program) and runner.room and runner.takes("") for runner in warm):
            return
        others = [runner for runner in self.runners if runner is not running_on and runner.room and runner.takes("")]
        others = [runner for runner in others if runner.zone != running_on.zone] or others
        others = [runner for runner in others if runner.machine is not running_on.machine] or others
        if others and not any(runner.is_warm_for(program) for runner in others):
            standby = min(others, key=lambda runner: runner.machine.reported)
            standby.note_warm(program)
            standby.allow_folder(job.bundle)
            settings = {name: value for name, value in env.items() if name.startswith(_PREPARING_VARIABLES)}
            standby.channel.send(Prepare(job._replace(stdin=b"", args=(), callback=()), settings))

    def round_trip(self) -> float:
        """Return the seconds that packets take to the nearest of a few runners and back."""
        few = random.sample(self.runners, min(_CHOICES, len(self.runners)))
        return min((runner.channel.acknowledgements.round_trip for runner in few), default=0.0)

    def effort(self) -> Effort:
        """Return that of the runners on which any team's next run may be placed, going by some of them."""
        some = random.sample(self.runners, min(_SAMPLE, len(self.runners)))
        return typical(runner.effort for runner in some if not (runner.identity.team or runner.draining))

    def hears_any(self) -> bool:
        return any(not runner.silent for runner in self.runners)

    def runner_at(self, place: Place) -> Runner | None:
        return self._by_life.get((place.runner, place.boot))

    def is_dead(self, place: Place) -> bool:
        """Whether this life of a runner has certainly ended, and with it all its scripts."""
        if not place.process:
            return False
        process = fit(machine.Process, place.process)
        first = place.runner.partition("+")[0], place.boot.partition("+")[0]  # Further processes die with that one.
        for name, boot in {(place.runner, place.boot), first}:
            if (runner := self._by_name.get(name)) and runner.boot != boot:
                successor, disk = runner.home[0], runner.home[1].partition("+")[0]
                if successor[:1] == (process.table,) or (disk and disk == place.disk.partition("+")[0]):
                    return True
        return process.seen_dead_by(machine.Process.current())

    async def await_return(self, place: Place, seconds: float) -> bool:
        """Whether a runner that has hung up calls again within so long. One that is known dead is not waited for."""
        until = time.monotonic() + seconds
        while not (place.boot and self.runner_at(place)):
            if not place.boot or time.monotonic() >= until or self.is_dead(place):
                return False
            await asyncio.sleep(0.05)
        return True

    async def find(self, name: str, boot: str) -> Runner | None:
        """One life of a runner. If it may be this gateway that has been away, that runner is given time to call."""
        loop = asyncio.get_running_loop()
        began = loop.time()
        while boot and name not in self._by_name:
            oldest = next((runner.since for runner in self.runners if not runner.silent), None)
            if oldest is not None and oldest < self._departed.get(name, -math.inf):
                break
            if loop.time() > (began + _ALONE_SECONDS if oldest is None else oldest + _GATHER_SECONDS):
                break
            await asyncio.sleep(0.05)
        return self._by_life.get((name, boot)) if boot else None

    async def watch(self) -> None:
        """Silence is counted in checks, so the time that this gateway is itself held up is not blamed on runners."""
        loop, rounds = asyncio.get_running_loop(), round(_ALIVE_SECONDS / CHECK_SECONDS)
        told = checks = int(loop.time() / CHECK_SECONDS)
        while True:
            slept = loop.time()
            await asyncio.sleep(CHECK_SECONDS)
            self._verdicts.refill(CHECK_SECONDS, len(self.runners))
            is_late = loop.time() - slept > 2 * CHECK_SECONDS
            # Its own word goes out by the clock, or a late gateway would be the more silent for it.
            told, checks = checks, int(loop.time() / CHECK_SECONDS)
            for place, runner in enumerate(list(self.runners)):
                self.check(runner, is_late)
                if (checks + place) % rounds < checks - told and runner.awaits_word:
                    runner.answered = runner.heard
                    runner.channel.send(Alive())

    def check(self, runner: Runner, is_late: bool = False) -> None:
        """Count a runner's silence, and give up on it if that is due. A check that `is_late` goes only by evidence."""
        runner.rest = max(0.0, runner.rest - CHECK_SECONDS)
        if runner.pause > 0 and not runner.guests and runner.heard == runner.channel.heard:
            runner.pause -= CHECK_SECONDS
            return
        was_silent = runner.silent
        runner.patience.passed(CHECK_SECONDS)
        if runner.heard != runner.channel.heard:
            runner.patience.heard_after(runner.silence)
        runner.silence = runner.silence + CHECK_SECONDS if runner.heard == runner.channel.heard else 0.0
        runner.absence = min(runner.absence + CHECK_SECONDS * (not is_late), runner.silence)
        runner.heard = runner.channel.heard
        if runner.silent != was_silent:
            log.warning("%s is %s", runner.name, "silent" if runner.silent else "back")
            for guest in list(runner.guests.values()):
                guest.mute(runner.silent)
        if runner.silence >= _PROBE_SECONDS and self._is_lost(runner):
            _note_now(self.vanished, runner.name, asyncio.get_running_loop().time())
            self._shaken_until[runner.zone] = time.monotonic() + _SHAKEN_SECONDS
            runner.channel.abort()

    def _is_lost(self, runner: Runner) -> bool:
        is_gone = runner.seems_absent() and runner.silent
        is_gone = is_gone and any(other.channel.heard > runner.heard + _OUTLIVED_SECONDS for other in self.runners)
        if not is_gone and runner.absence < runner.patience.seconds(runner.machine.load_with(0.0)):
            return False
        # If no runner is heard, the fault is more likely this gateway's, and there is nowhere to restart a run anyway.
        if runner.absence < LOST_SECONDS and not self.hears_any():
            return False
        return is_gone or self._verdicts.take(is_urgent=bool(runner.guests))

    def _misgivings(self, runner: Runner) -> tuple[bool, bool]:
        """Tell whether a runner is slow, and whether it may have gone with its zone."""
        return runner.is_slow, bool(runner.zone) and time.monotonic() < self._shaken_until.get(runner.zone, 0.0)

    def _call_some(self) -> None:
        if (now := time.monotonic()) - self._called_at >= _CALL_SECONDS:
            self._called_at = now
            for runner in random.sample(self.runners, min(_CALLED, len(self.runners))):
                runner.channel.send(Alive(wants_beat=True))

    def _greet(self, channel: Channel, hello: Hello | Behind) -> None:
        if type(hello) in self.others:
            return self.others[type(hello)](channel, hello)
        if isinstance(hello, Behind):
            return self._excuse(hello.boot)
        if hello.team:
            _check_form(hello)
        hello = hello._replace(lacks_walls=hello.lacks_walls or (self.needs_moats and hello.lacks_moat))
        runner = Runner(
            channel, hello, self._machines.setdefault((hello.machine, hello.cores_name), Machine(hello.cores))
        )
        if not self.admit(runner):
            return channel.abort()
        if hello.link:
            runner.courier = self._couriers.open(hello.link, channel.send)
        self.runners.append(runner)
        self._zones[runner.zone] += 1
        if runner.identity.team:
            self._of_teams.add(runner)
        self._by_life[runner.name, runner.boot] = self._by_name[runner.name] = runner
        self.vanished.pop(runner.name, None)
        channel.closed.add_done_callback(lambda _: self._part(runner))
        channel.start(partial(self._hear, runner))

    def _excuse(self, boot: str) -> None:
        """A runner that is behind keeps its runs. It stays silent, so it gets neither guesses nor more runs."""
        for runner in (each for each in self.runners if each.boot == boot):
            runner.absence = 0.0
            runner.patience.is_behind()

    def _hear(self, runner: Runner, message: Any) -> None:
        if runner.identity.team:
            _check_form(message)
        if runner.courier:
            runner.courier.note_word()
        if type(message) is Envelope:
            if guest := runner.leavers.get(message[:2]) or runner.guests.get(message.run):
                guest.hear(message.epoch, message.message)
        elif type(message) is Counted:
            if runner.courier and disk_of(message.link) == disk_of(runner.courier.link):  # It speaks only for itself.
                self._couriers.hear(message)
        elif type(message) is Beat:
            self._contact.heard()
            runner.elsewhere, runner.pause = max(0, message.running - len(runner.guests)), message.pause
            runner.draining, runner.finishing = message.draining, message.finishing
            runner.capacity, runner.suspects = message.capacity or runner.capacity, message.suspects
            runner.machine.reported, runner.cpu_capacity = message.load, message.cpu_capacity
            runner.is_slow, runner.effort = message.is_slow, message.effort
            runner.well_at = runner.well_at if runner.is_slow else time.monotonic()
        elif type(message) is Evict:
            self._relieve(runner, [run for run in message.runs if run in runner.guests])
        elif type(message) is Ended:
            runner.rest = runner.rest if message.blame else _REST_SECONDS
            if guest := runner.guests.get(message.run):
                guest.lose(message.epoch, message.reason, message.blame, message.final)
        else:
            self._errands(runner, message)

    def _relieve(self, runner: Runner, runs: list[str]) -> None:
        """Evict as many of a runner's guests as would be better off on others."""
        better = [other for other in self.runners if other is not runner]
        if not runner.draining:
            may_pass = time.monotonic() - runner.well_at < _CROWD_SECONDS
            crowded = runner.machine if may_pass and runner.machine.reported > CROWDED else None
            better = [other for other in better if not other.is_slow and other.machine is not crowded]
        for run in runs[: sum(other.room for other in better)]:
            if any(other.room and other.takes(team_of(run)) for other in better):
                runner.guests[run].evict()

    def _part(self, runner: Runner) -> None:
        self.runners.remove(runner)
        self._zones -= Counter([runner.zone])
        self._of_teams.discard(runner)
        if self._by_life.get((runner.name, runner.boot)) is runner:
            del self._by_life[runner.name, runner.boot]
        if self._by_name.get(runner.name) is runner:
            del self._by_name[runner.name]
        _note_now(self._departed, runner.name, asyncio.get_running_loop().time())
        how = "stopped answering" if runner.silent else "died or hung up"
        if runner.guests:
            log.warning("%s %s, with %d runs", runner.name, how, len(runner.guests))
        for guest in list(runner.guests.values()):
            guest.lose(None, f"{runner.name} {how}", blame=False)
        if runner.courier:
            place = Place(runner.name, runner.boot, *runner.home, ())
            self._couriers.close(runner.courier, partial(self.is_dead, place))
