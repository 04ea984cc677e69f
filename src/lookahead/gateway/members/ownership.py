"""When a gateway may act, and when it gives up on another: state machines with no I/O.

Gateways see each other only as rows in the store, each with a counter that its owner raises. All times are
durations on the observer's own monotonic clock, so no two clocks need agree on anything but their rate.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from lookahead.calls.ledger import Account
from lookahead.gateway.members.shares import Pool
from lookahead.quota.limit import SLOWEST_SECONDS
from lookahead.quota.peak import Peak
from lookahead.store.members import Member

BEAT_SECONDS = 0.5
TAKEOVER_SECONDS = 5.0  # Silence, while the store works, after which a gateway loses its runs.
DOUBTED_SECONDS = 3.0  # The same, whatever the store did, if runners cannot hear that gateway either.
LATE_SECONDS = 0.6  # Silence after which the others look for evidence that it is gone, which takes them a second.
PAUSE_SECONDS = 1.5  # A gateway that has stood still for this long may have been found gone.
STALL_SECONDS = 2.5  # A longer gap between two readings means that the store, or the observer, was stalled.
RECONNECT_SECONDS = 5.0  # Extra time for everyone to find the store again after that.
LEASE_SECONDS = 15.0  # A few times as long as a failover of the store, so that calls go on through one.
_PER_LATE_SECOND, _MOST_ALLOWANCE, _HALF_LIFE_SECONDS = 4, 10.0, 30.0
DRIFT = 1.05  # How much faster one clock may run than another.
HANG_UP_SECONDS = 0.5  # For a server to notice that a dead gateway's connections are closed.
FORGET_SECONDS = 86_400.0


class Lease:
    """Whether this gateway may start a call."""

    def __init__(self, now: float, seconds: float | None = None) -> None:
        self.seconds = seconds or LEASE_SECONDS
        self._until = self._awake = self._woke = self._renewed = now

    def tick(self, now: float) -> None:
        """Call this often. After a long gap the runs may have moved, so nothing goes out until that is known."""
        if now - self._awake >= PAUSE_SECONDS:
            self._until = self._woke = now
        self._awake = now

    def renew(self, asked: float, now: float) -> None:
        """A beat that was begun at `asked` is committed."""
        self.tick(now)
        self._renewed = asked
        if asked >= self._woke:
            self._until = asked + self.seconds

    def end(self, now: float) -> None:
        """Its runs have been taken over, so nothing goes out until it has let go of them."""
        self._until = now

    def valid(self, now: float) -> bool:
        return now < self._until and now - self._awake < PAUSE_SECONDS

    def forfeit(self, now: float, longest_call: float) -> bool:
        """Whether the others may be about to take this gateway's calls for ended, and use its share."""
        return now >= self._renewed + self.seconds + longest_call - HANG_UP_SECONDS


class Depose(NamedTuple):
    """Queue this gateway's runs under a higher epoch, unless it has beaten again."""

    boot: str
    beat: int
    dead: bool


class Reclaim(NamedTuple):
    """Free this gateway's share of a pool, all but `keep`, unless it has beaten again."""

    boot: str
    beat: int
    pool: str
    keep: int = 0


class Forget(NamedTuple):
    boot: str
    beat: int


def _for_stragglers(pool: Pool) -> int:
    """How much of a pool all lost gateways together may keep for calls that take unusually long."""
    return min(pool.total // 2, max(2, pool.total // 50)) if pool.kind == "slots" else 0


class _Seen:
    def __init__(self, member: Member, now: float, before: _Seen | None) -> None:
        self.beat, self.lease, self.since, self.silence = member.beat, member.report.lease, now, 0.0
        self.dead_since: float | None = None
        self.is_absent = False
        self.doubts: dict[str, float] = {}  # When each runner last said that it cannot hear this gateway.
        self.term: int = member.term
        self.lateness: float = 0.0  # How late its recent beats have been. A busy gateway's come later and later.
        if before and before.term == member.term:  # Otherwise it has been away, which says nothing of its load.
            faded = before.lateness * 0.5 ** ((now - before.since) / _HALF_LIFE_SECONDS)
            self.lateness = max(faded, before.silence - BEAT_SECONDS)

    @property
    def allowance(self) -> float:
        """The further seconds for which it may be silent, unless there is evidence that it is gone."""
        return min(_MOST_ALLOWANCE, _PER_LATE_SECOND * self.lateness)


class Watch:
    """One gateway's view of the others. Readings go in, and instructions for the store come out."""

    def __init__(self, pools: Mapping[str, Pool], longest_call: float, slowest_call: float = 0.0) -> None:
        """Most of a lost share is freed after `longest_call`. A few slots wait for stragglers, until `slowest_call`."""
        self._pools, self._longest_call, self._slowest_call = pools, longest_call, slowest_call
        self.accounts: Mapping[str, Mapping[str, Account]] = {}  # Of lost gateways, by boot and quota.
        self._seen: dict[str, _Seen] = {}
        self.read_at = float("-inf")
        self._grace, self._is_punctual = 0.0, False
        self._longest = {name: Peak(SLOWEST_SECONDS) for name in pools}  # The longest call that any gateway reports.

    def set_pools(self, pools: Mapping[str, Pool]) -> None:
        self._pools = pools
        self._longest = {name: self._longest.get(name) or Peak(SLOWEST_SECONDS) for name in pools}

    def observe(
        self, others: Iterable[Member], dead: Collection[str], now: float, absent: Collection[str] = ()
    ) -> list[Depose | Reclaim | Forget]:
        """`others` came back with a committed beat. `dead` are those whose process has certainly ended.

        This is `observe_beats` and then `judge`.
        """
        members = list(others)
        self.observe_beats(members, now, absent)
        return self.judge(members, dead, now)

    def observe_beats(self, others: Iterable[Member], now: float, absent: Collection[str] = ()) -> None:
        """Note the rows that came back with a committed beat.

        `absent` are those that the lookout has found gone. A new beat outweighs that, unless it may be an old one.
        """
        gap, self.read_at = now - self.read_at, now
        is_recent = self._is_punctual = gap < PAUSE_SECONDS
        if gap > STALL_SECONDS:
            gap, self._grace = 0.0, RECONNECT_SECONDS
            for each in self._seen.values():
                each.silence = 0.0
        elif not is_recent:  # Whatever held up this beat may hold up theirs, so it counts as one beat and no more.
            gap = BEAT_SECONDS
        excused = min(gap, self._grace)
        self._grace -= excused
        before, self._seen = self._seen, {}
        for member in others:
            seen = before.get(member.boot)
            if seen is None or seen.beat != member.beat:
                seen = _Seen(member, now, seen)
                seen.is_absent = member.boot in absent and not is_recent
            else:
                seen.silence += gap - excused
                seen.is_absent = member.boot in absent
            self._seen[member.boot] = seen
            self.note_calls(member, now)

    def judge(self, others: Iterable[Member], dead: Collection[str], now: float) -> list[Depose | Reclaim | Forget]:
        """Return what to do about these gateways. One that has beaten since it was read this way is left alone."""
        members = [it for it in others if (seen := self._seen.get(it.boot)) and seen.beat == it.beat]
        orders: list[Depose | Reclaim | Forget] = []
        spare = {name: _for_stragglers(pool) for name, pool in self._pools.items()}
        for member in sorted(members, key=lambda member: (-self._seen[member.boot].since, member.boot)):
            orders += self._judge(member, member.boot in dead, spare, now)
        return orders

    def doubt(self, boot: str, runner: str, now: float) -> None:
        """A runner has scripts of this gateway, and cannot hear it."""
        if seen := self._seen.get(boot):
            seen.doubts[runner] = now

    def silence(self, member: Member, now: float) -> float:
        """The seconds since it was last seen to beat."""
        seen = self._seen.get(member.boot)
        return max(0.0, now - seen.since) if seen and seen.beat == member.beat else 0.0

    def note_calls(self, member: Member, now: float) -> None:
        """Learn how long calls can take from any gateway's report, the observer's own too."""
        for pool, want in member.report.wants.items():
            if pool in self._longest:
                self._longest[pool].note(want.longest, now)

    def waits(self, member: Member, pool: str, now: float) -> tuple[float | None, float | None]:
        """The seconds until most of a lost gateway's share is freed, and until all of it is."""
        if member.state == "live" or pool not in self._pools or (seen := self._seen.get(member.boot)) is None:
            return None, None
        slowest = self._slowest_call if _for_stragglers(self._pools[pool]) else 0.0
        return self._calls_end(seen, pool) - now, self._calls_end(seen, pool, slowest) - now

    def _judge(self, member: Member, dead: bool, spare: dict[str, int], now: float) -> list[Depose | Reclaim | Forget]:
        """Takes the slots that it leaves to this gateway's stragglers out of `spare`."""
        seen = self._seen[member.boot]
        if member.state == "dead":
            seen.dead_since = now if seen.dead_since is None else seen.dead_since
        elif dead:
            return [Depose(member.boot, member.beat, dead=True)]
        elif member.state == "live":
            witnesses = sum(now - when < DOUBTED_SECONDS for when in seen.doubts.values())
            is_doubted = witnesses > 1 and self.read_at - seen.since >= DOUBTED_SECONDS + seen.allowance
            is_lost = seen.silence >= TAKEOVER_SECONDS + seen.allowance or (is_doubted and self._is_punctual)
            return [Depose(member.boot, member.beat, dead=False)] if is_lost or seen.is_absent else []
        held = [pool for pool, share in member.held.items() if share and pool in self._pools]
        if not held and (member.state == "dead" or now - seen.since > FORGET_SECONDS):
            return [Forget(member.boot, member.beat)]
        orders: list[Depose | Reclaim | Forget] = []
        for pool in held:
            if (keep := self._in_use(member, pool, spare, now)) < member.held[pool]:
                orders.append(Reclaim(member.boot, member.beat, pool, keep))
        return orders

    def _in_use(self, member: Member, name: str, spare: dict[str, int], now: float) -> int:
        """Return the most of a pool that a lost gateway's calls may still hold."""
        seen, pool, account = self._seen[member.boot], self._pools[name], Account(own=member.held[name])
        if pool.kind == "slots" and member.boot in self.accounts:
            account = self.accounts[member.boot].get(pool.quota, Account())
        keep = account.heard
        for count, is_own in (account.own, True), (account.unheard, False):
            if now < self._calls_end(seen, name, 0.0, is_own):
                keep += count
            elif now < self._calls_end(seen, name, self._slowest_call, is_own):
                stragglers = min(count, member.held[name], spare[name])
                spare[name] -= stragglers
                keep += stragglers
        return keep

    def _calls_end(self, seen: _Seen, name: str, at_least: float = 0.0, is_own: bool = True) -> float:
        """Return when a lost gateway's calls must have ended. Its death hangs up only on those that are its own."""
        pool = self._pools[name]
        call = max(at_least, self._longest_call, 1.5 * self._longest[name].at(self.read_at))
        silent = seen.since + (seen.lease + call + pool.window) * DRIFT
        if seen.dead_since is None:
            return silent
        after_death = HANG_UP_SECONDS if pool.cancellable and is_own else call
        return min(silent, seen.dead_since + (after_death + pool.window) * DRIFT)
