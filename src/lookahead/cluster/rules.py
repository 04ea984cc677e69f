"""When a store replica may vote, follow or lead. No I/O.

A commit is acknowledged once two of the three replicas have it, so any two replicas hold every acknowledged commit
between them, unless one has forgotten what it acknowledged. A replica cannot tell whether its disk is the one it had
before it started. So it starts out untrusted, and becomes trusted once its log is known to hold all that it could
have acknowledged.

Each election takes a new timeline, which two replicas promise first. A log on a later timeline is therefore the
better one, whatever its length, and a primary below a promised timeline is deposed.
"""

from __future__ import annotations

from collections.abc import Collection, Sequence
from typing import Literal, NamedTuple

import msgspec

from lookahead.core.machine import Process


class Position(NamedTuple):
    timeline: int
    lsn: int


NOTHING = Position(0, 0)


class Replica(msgspec.Struct, frozen=True):
    """What a store node says of itself."""

    name: str
    state: str = ""  # For people.
    disk: Literal["empty", "broken", "used"] = "used"
    position: Position | None = None  # None while PostgreSQL does not answer.
    settled: bool = False  # It has replayed all the log on its disk, so `position` is not too low.
    primary: bool = False
    history: dict[int, int] = {}  # A primary's earlier timelines, and where each ended.
    system: int = 0  # Equal in all copies of one database.
    source: int | None = None  # The replica that it takes its log from, by its place in the config.
    promised: int = 0
    trusted: bool = False
    managed: bool = False  # It has passed the gate, and Patroni runs it.
    ready: bool = False  # Managed, and on the primary's timeline.
    promoting: bool = False
    sees_primary: bool = False  # By that one's word, or by its stream.
    damaged: bool = False  # Its tables have a page that is changed or lost.
    full: bool = False  # Its disk has no room for them to grow.
    process: Process | None = None  # Of its node.
    nearly_full: bool = False  # The rest of its disk is kept from runs' large files.
    log_end: Position | None = None  # Read from its files, if its server does not start. It then follows nobody.
    suspects: dict[str, int] = {}  # How many of its copies from each other replica have gone wrong.
    writing: bool = False  # Its server is waiting for the disk to take some of its log.
    readers: tuple[str, ...] = ()  # Whoever takes its log from it.
    quiet: float | None = None  # If it is streaming: the seconds since its source last sent anything.


def newest_timeline(replicas: Sequence[Replica]) -> int:
    return max(max(replica.promised, (replica.position or NOTHING).timeline) for replica in replicas)


def current_primary(replicas: Sequence[Replica]) -> Replica | None:
    """The primary among these, unless one of them knows of a later election."""
    newest = newest_timeline(replicas)
    return next((r for r in replicas if r.primary and r.position and r.position.timeline == newest), None)


def holds_everything(me: Replica, others: Sequence[Replica]) -> bool:
    """The start gate when there is no primary: all three disks are present, and none is ahead of mine.

    A broken disk may hold commits that cannot be seen, so it is passed over only if both other disks are usable.
    One that is merely full or slow is not broken, and the end of its log counts like any other.
    """
    disks = [other.disk for other in others]
    if len(others) < 2 or ("broken" in disks and "used" not in disks):
        return False
    return all(other.disk != "used" or _is_not_ahead(other, me) for other in others) and me.position is not None


def certain_timeline(me: Replica, others: Sequence[Replica]) -> int | None:
    """The timeline of the last election, if these replicas cannot have missed one.

    Two trusted replicas know it. So does a primary that would pass the start gate, as when both others are new.
    """
    trusted = [replica for replica in (me, *others) if replica.trusted]
    if len(trusted) > 1:
        return newest_timeline(trusted)
    leads_all = me.trusted and current_primary([me, *others]) is me and holds_everything(me, others)
    return newest_timeline([me]) if leads_all else None


def lost_nothing(me: Replica, others: Sequence[Replica], reached: Position, followers: Collection[str]) -> bool:
    """The gate for a primary whose server has crashed: it is back where it was last seen, and no standby is ahead.

    Any later commit is on one of the `followers` that it had, so those must all be here with their memories.
    """
    present = {other.name for other in others if other.trusted}
    is_ahead = (me.position or NOTHING) >= reached and all(_is_not_ahead(other, me) for other in others)
    return is_ahead and present.issuperset(followers)


def may_lead(me: Replica, voters: Sequence[Replica]) -> bool:
    """Whether I have every acknowledged commit, given replicas that acknowledge no more for an earlier primary."""
    if not me.trusted or me.position is None:
        return False
    if any(voter.position is not None and voter.position > me.position for voter in voters):
        return False
    return any(voter.trusted and _is_not_ahead(voter, me) for voter in voters) or holds_everything(me, voters)


def is_fed(me: Replica, source: Replica | None, patience: float) -> bool:
    """Whether a primary that has not said how it is still sends its log, and so is only late.

    `source` is the last word of the replica that I stream from, if its node answers.
    """
    return me.quiet is not None and 0 <= me.quiet < patience and (source is None or source.position is None)


def should_claim(me: Replica, others: Sequence[Replica]) -> bool:
    """Whether to take the leader key now, rather than wait for it to expire. This only affects speed."""
    if any(replica.sees_primary or replica.promoting for replica in (me, *others)):
        return False
    rivals = [other for other in others if other.managed and other.position == me.position and other.name < me.name]
    # A replica is not settled for as long as it waits on a silent primary. The vote will insist on it.
    return not rivals and may_lead(me, [msgspec.structs.replace(other, settled=True) for other in others])


def can_be_spared(me: Replica, others: Sequence[Replica]) -> bool:
    """Whether a damaged replica may give up its disk. Of two damaged ones, neither stops the store by that."""
    primary = current_primary([me, *others])
    if me.managed and not (len(others) == 2 and all(other.ready for other in others)):
        return False
    if primary is me:
        return not all(other.damaged for other in others)
    if primary is not None:
        return not primary.damaged or (not me.managed and bool(sound_sources(primary, others)))
    return all(other.disk == "used" and not other.damaged for other in others)


def sound_sources(primary: Replica, others: Sequence[Replica]) -> list[Replica]:
    """The replicas to copy from, with the primary first."""
    standbys = [other for other in others if other.ready and other.trusted and not other.primary]
    return [replica for replica in (primary, *standbys) if not replica.damaged]


def can_be_replaced(me: Replica, others: Sequence[Replica]) -> bool:
    """Whether the standbys could elect one of themselves, and commit, without this primary."""
    return me.primary and len(others) == 2 and all(other.ready and not other.full for other in others)


def should_make_way(me: Replica, others: Sequence[Replica]) -> bool:
    """A primary outlives a full disk while it has old log files to write into, but takes no new rows."""
    return me.full and can_be_replaced(me, others)


def should_create(me: Replica, others: Sequence[Replica]) -> bool:
    """A new database is made only when all three disks are empty, and by one replica."""
    return len(others) == 2 and all(other.disk == me.disk == "empty" and me.name < other.name for other in others)


def has_diverged(me: Replica, primary: Replica) -> bool:
    """Whether my log has an end that the primary's lacks. Such an end was never acknowledged."""
    if me.position is None or primary.position is None or me.position.timeline >= primary.position.timeline:
        return False
    return me.position.lsn > primary.history.get(me.position.timeline, -1)


def _is_not_ahead(other: Replica, me: Replica) -> bool:
    if me.position is None:
        return False
    if other.position is None:
        return other.log_end is not None and other.log_end <= me.position
    return other.settled and not other.primary and other.system == me.system and other.position <= me.position
