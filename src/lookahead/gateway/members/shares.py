"""How gateways divide a quota: a state machine with no I/O.

Safety rests on one rule, which the store enforces: the shares held never add up to more than the pool. Each
gateway uses no more than it holds, and gives up only what it is not using. Everything else here is policy. Each
gateway works out the same fair division from the demand that all of them report, and moves towards its part.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

from lookahead.calls.gate import Gate
from lookahead.quota.limit import RATES, Limit, reserve_of
from lookahead.quota.machine import Demand, least_of
from lookahead.quota.meter import MINUTE
from lookahead.quota.peak import Peak
from lookahead.quota.rates import Appetite
from lookahead.quota.teams import Ask, Guessers, dues, split_weights
from lookahead.store.members import Bid, Member, Want

RECENT_SECONDS = 5.0
SMALL_SHARE = 16  # Below this, one slot that idles until the next beat is a loss that shows.
_LEAST_RESERVE, _LEAST_PART = 8, 2  # So many slots of the reserve are never on credit, in all and at each gateway.
_EMPTY_SEATS_FOR_ONE = 4  # Under a cancellable quota, so many empty seats do the work of one slot of the reserve.


class Pool(NamedTuple):
    """One limit of one quota."""

    quota: str
    kind: str  # The field of `Limit`: slots, or one of `RATES`.
    total: int
    cancellable: bool

    @property
    def reserve(self) -> int:
        """The slots that stay free for newcomers. Half as many will do where hanging up on guesses frees more."""
        return reserve_of(self.total) // (2 if self.cancellable else 1) if self.kind == "slots" else 0

    @property
    def window(self) -> float:
        """How long the server remembers a call that has ended."""
        return 0.0 if self.kind == "slots" else MINUTE


def pools_of(limits: Mapping[str, Limit]) -> dict[str, Pool]:
    return {
        f"{kind}:{quota}": Pool(quota, kind, total, limit.cancellable)
        for quota, limit in limits.items()
        for kind in ("slots", *RATES)
        if (total := getattr(limit, kind)) is not None
    }


def want_of(pool: Pool, demand: Demand) -> Want:
    needed = demand.needed + demand.waiting
    waited = max(demand.oldest_wait, 1e-6) if demand.waiting or demand.runs_waiting else 0.0
    scripts = demand.seats + demand.runs_waiting
    if pool.kind == "slots":
        seats = demand.needed + demand.empty_seats + demand.runs_waiting
        guesses = seats + demand.guessing + demand.guesses_waiting
        want = Want(needed, seats, guesses, 0, waited, demand.longest_call, demand.busy, demand.guessing, scripts)
        want = want._replace(lost=demand.lost, displaced=demand.displaced)
        recent = guesses + demand.lent_seats  # Where slots are to spare, no seat need be lent.
        want = want._replace(recent=recent, lent=demand.lent_seats)
        return want._replace(seated=seats - demand.runs_waiting, priorities=demand.priorities)
    appetite = demand.rates.get(pool.kind, Appetite())
    first = min(pool.total, appetite.needed)
    seats, guesses = (max(first, min(pool.total, level)) for level in (appetite.forecast, appetite.guesses))
    lump = min(pool.total, appetite.lump)
    want = Want(first, seats, guesses, pool.total, waited, demand.longest_call, appetite.pinned, 0, scripts, lump)
    return want._replace(priorities=tuple((priority, first) for priority, _ in demand.priorities[-1:]))


def _fill(amount: int, room: Sequence[int], weights: Sequence[int]) -> list[int]:
    """Divide `amount` by weight, giving none more than its room. What does not divide goes to the first ones."""
    if sum(room) <= amount:
        return list(room)
    parts = [0] * len(room)
    while amount:
        open_ = [i for i in range(len(room)) if parts[i] < room[i]]
        weight, before = sum(weights[i] for i in open_), amount
        for i in open_:
            step = min(room[i] - parts[i], before * weights[i] // weight)
            parts[i] += step
            amount -= step
        if amount == before:
            for i in open_[:amount]:
                parts[i] += 1
                amount -= 1
    return parts


def part_of(reserve: int, gateways: int) -> int:
    """Each gateway keeps so many of the slots that are reserved for newcomers."""
    return -(-reserve // gateways) if reserve >= gateways else 0


def _credit_of(want: Want, part: int, gateways: int) -> int:
    """Return how much of its `part` of the reserve a gateway can do without, since its calls keep ending."""
    return max(0, min(want.credit, part - max(_LEAST_PART, part // 4, -(-_LEAST_RESERVE // gateways))))


def _asks(wants: Mapping[str, Want]) -> dict[str, list[Ask]]:
    return {name: [Ask(*fields) for fields in want.teams] for name, want in wants.items()}


def divide(
    total: int, wants: Mapping[str, Want], reserve: int = 0, teams: Mapping[str, float] | None = None
) -> tuple[dict[str, int], dict[str, int]]:
    """Each gateway's part for its needed calls and seats, and its whole part.

    Each kind of demand is met at every gateway before the next kind is met at any. What nobody wants is left
    free, where it is quickest to get, and where no gateway's death can lock it up. `teams` has their weights.
    """
    # Those that wait go first, in turn, so a quota smaller than the number of gateways goes round them.
    names = sorted(wants, key=lambda name: (not wants[name].waited, wants[name].turn, name))
    order = [wants[name] for name in names]
    # Slots that lost calls hold can serve no demand, wherever it is.
    lost = _fill(total, [want.lost for want in order], [1] * len(names))
    parts, total = [0] * len(names), total - sum(lost)

    def meet(levels: list[int], weights: list[int]) -> dict[str, int]:
        room = [max(0, level - part) for level, part in zip(levels, parts, strict=True)]
        for i, more in enumerate(_fill(total - sum(parts), room, [max(1, weight) for weight in weights])):
            parts[i] += more
        return {name: part + held for name, part, held in zip(names, parts, lost, strict=True)}

    scripts = [want.scripts for want in order]
    # Two large calls could each wait for ever on half of the tokens, so the first gets its whole lump.
    parts[0] = min(total, order[0].lump)
    asks, pressing = _asks(wants), [want.needed - want.displaced for want in order]
    has_rivals = len({ask.team for each in asks.values() for ask in each}) > 1
    if not has_rivals:  # Otherwise a priority orders a team's calls at each gateway, and moves no share.
        for least in sorted({priority for want in order for priority, _ in want.priorities}, reverse=True)[:-1]:
            urgent = [sum(count for priority, count in want.priorities if priority >= least) for want in order]
            meet([*map(min, urgent, pressing)], urgent)
    elif total >= 2 * len(names):  # A smaller one has to go round.
        due = dues(total, asks, teams or {}, with_guesses=False)
        meet([min(want.needed, 1) for want in order], scripts)
        levels = [*map(min, pressing, (due[name] for name in names))]
        meet(levels, levels)
    meet(pressing, pressing)
    meet([want.needed for want in order], [want.needed for want in order])
    firm = meet([want.seats for want in order], scripts)
    # A few empty seats let a new run start without waiting for another gateway's guesses to end.
    spare = max(1, total // (100 * len(names))) if total >= 10 * len(names) else 0
    if reserve and any(want.waited for want in order):
        # Guesses in flight cannot be taken back, so a run that waits beside them gets a slot of another's reserve.
        meet([want.seats + want.guessing for want in order], scripts)
    part = part_of(reserve, len(names))
    kept = {name: part - _credit_of(wants[name], part, len(names)) for name in names}
    meet([wants[name].seats + max(spare, kept[name]) for name in names], scripts)
    # A gateway that stalls keeps its share, so a seat that may soon be wanted back never goes to another's guesses.
    meet([wants[name].seats + wants[name].lent + kept[name] for name in names], scripts)
    if has_rivals:
        due = dues(max(0, total - sum(kept.values())), asks, teams or {}, with_guesses=True)
        levels = [min(wants[name].guesses, due[name]) + kept[name] for name in names]
        meet(levels, levels)
    meet([wants[name].guesses + kept[name] for name in names], scripts)
    return firm, meet([wants[name].recent + wants[name].recent // 4 + 2 + kept[name] for name in names], scripts)


class Share:
    """One gateway's share of one pool. Call `plan`, apply `size`, make the bid, then pass its answer to `confirm`."""

    def __init__(self, name: str, pool: Pool, boot: str) -> None:
        self.name, self.pool, self._boot = name, pool, boot
        self.held = 0  # The store has at least this much down for this gateway.
        self.target = 0
        self.size = 0  # Start no call that would take more than this.
        self.hold_guesses = False
        self.others_guess = False  # Whether another gateway has guesses in flight.
        self._goal: int | None = None  # These four are as in `Limit`.
        self._may_grow = False
        self._reserve = self._on_credit = 0
        self.want = Want()
        self.teams: Mapping[str, float] = {}  # Set this to their weights. With none, the next three stay empty.
        self.weights_here: dict[str, float] = {}  # Of the teams that have calls at this gateway.
        self.needed_by_team: Counter[str] = Counter()  # The needed calls at all gateways.
        self.busy_in_all = 0
        self.guessers = Guessers()
        self._waits: list[float] = []  # Of the other gateways.
        self._said_waiting = False
        self._recent = Peak(RECENT_SECONDS)

    def plan(self, want: Want, others: Sequence[Member], now: float, failing: Collection[str] = ()) -> None:
        """Work out this gateway's part. `want.recent` and `want.turn` are filled in here.

        `failing` names the other gateways whose runs may be about to move.
        """
        live = {other.boot: other.report.wants.get(self.name, Want()) for other in others if other.state == "live"}
        # Lengths of waits cannot set the order: each gateway sees its own as longer than the others last heard.
        turn = self.want.turn if want.waited else 0
        if want.waited and not 0 < self.want.waited <= want.waited:
            turn = 1 + max((other.turn for other in live.values()), default=0)
        self._recent.note(want.guesses, now)
        if failing or self.pool.cancellable:
            want = want._replace(credit=0)
        self.want = want = want._replace(recent=max(want.recent, int(self._recent.at(now))), turn=turn)
        total = max(
            0, self.pool.total - sum(other.held.get(self.name, 0) for other in others if other.boot not in live)
        )
        reserve = self.pool.reserve + self._reserve_for_moves(others, failing)
        wants = {**live, self._boot: want}
        if self.pool.kind != "slots":  # A rate is spent over a minute, so a moment's count of scripts must not move it.
            wants = {boot: each._replace(scripts=1) for boot, each in wants.items()}
        firm, whole = divide(total, wants, reserve, self.teams)
        if self.teams:
            self._note_teams(wants, now)
        self._split_reserve(part_of(reserve, len(wants)), len(wants), is_calm=not failing)
        self.target = size = whole[self._boot]
        if self.pool.kind == "slots":
            # Guesses in flight run on beside the seats. They are not hung up on for guesses elsewhere.
            free = least_of(self._reserve, self._on_credit) if self.pool.cancellable and want.guessing else 0
            size = max(size, min(want.seats, size) + want.guessing + free)
            if self.pool.cancellable:
                theirs = (max(it.held.get(self.name, 0), firm[it.boot] + free) for it in others if it.boot in live)
                size = min(size, max(self.target, total - sum(theirs)))
            self._goal = min(size, self.held)
            size = max(size, self._seats_to_keep([(other, live[other.boot]) for other in others if other.boot in live]))
        # If the pool has just been made smaller, the shares may still add up to more than it.
        left = self.pool.total - sum(other.held.get(self.name, 0) for other in others)
        self.size = max(0, min(size, self.held, left))
        self.others_guess = any(other.guessing for other in live.values())
        self._waits = [other.waited for other in live.values()]
        self.hold_guesses = any(self._waits) or self.size > self.target

    def _split_reserve(self, reserve: int, gateways: int, is_calm: bool) -> None:
        """Let guesses have as much of this gateway's reserve as its empty seats can stand in for.

        A new run's call then uses an empty seat for as long as a hang-up takes, or until another call ends. In a fault
        the whole reserve is kept, since many runs may then call at once.
        """
        empty = max(0, self.want.seated - self.want.needed) if self.pool.cancellable and is_calm else 0
        self._on_credit = min(reserve, empty // _EMPTY_SEATS_FOR_ONE) + _credit_of(self.want, reserve, gateways)
        self._reserve = reserve - self._on_credit

    def _note_teams(self, wants: Mapping[str, Want], now: float) -> None:
        asks = _asks(wants)
        split = split_weights(asks, self.teams, with_guesses=not any(want.waited for want in wants.values()))
        self.weights_here = {team: weight for (boot, team), weight in split.items() if boot == self._boot}
        self.needed_by_team, self.busy_in_all = Counter(), sum(want.busy for want in wants.values())
        guesses: Counter[str] = Counter()
        for ask in (ask for each in asks.values() for ask in each):
            self.needed_by_team[ask.team] += ask.needed_calls
            guesses[ask.team] += ask.calls - ask.needed_calls
        if self.pool.kind == "slots":
            self.guessers.note(guesses, now)

    def _reserve_for_moves(self, others: Sequence[Member], failing: Collection[str]) -> int:
        """Return how much to add to the reserve, so that the runs of failing gateways find free slots at the rest."""
        if self.pool.kind != "slots" or not failing:
            return 0
        seats = sum(other.report.wants.get(self.name, Want()).seated for other in others if other.boot in failing)
        live = [other.boot for other in others if other.state == "live"]
        takers = 1 + sum(boot not in failing for boot in live)
        # Each live gateway gets an equal part of the reserve, and frees half of that at once.
        return min(self.pool.total // 2, 2 * -(-seats // takers) * (len(live) + 1))

    def _seats_to_keep(self, others: list[tuple[Member, Want]]) -> int:
        """While guesses are in flight anywhere, new runs wait for their slots rather than take a live script's seat."""
        held = [(other.held.get(self.name, 0), want) for other, want in others]
        self._may_grow = any(want.guessing or share > want.seated for share, want in held)
        guessing = self.want.guessing or any(want.guessing for _, want in held)
        if not guessing or any(want.needed > share for share, want in held):
            return 0
        return self.want.seated + self.want.guessing

    def apply(self, limit: Limit) -> Limit:
        """This gateway's part of a limit."""
        if self.pool.kind == "slots":
            limit = limit._replace(reserve=self._reserve, on_credit=self._on_credit)
            return limit._replace(slots=self.size, goal=self._goal, may_grow=self._may_grow)
        part: dict[str, Any] = {self.pool.kind: self.size}
        return limit._replace(partial=limit.partial + (self.pool.kind,) * (self.size != self.pool.total), **part)

    def bid(self, busy: int) -> Bid:
        """`busy` is what is in use now that `size` applies. What the bid gives up is gone from this moment."""
        self.held = min(self.held, max(self.size, self.target, busy))
        self._said_waiting = self.want.waited > 0
        return Bid(self.held, self.target, self.pool.total)

    def confirm(self, held: int) -> None:
        self.held = held
        self.size = min(self.size, held)

    @property
    def short(self) -> bool:
        """Whether calls are waiting for a part that is this gateway's due."""
        due = min(self.target, self.want.guesses + self._reserve * (self.want.guesses > self.want.seats))
        return self.held < min(due, self.want.seats) or self.held < due - due // 8

    @property
    def owing(self) -> bool:
        """Whether it holds much more than its due. It can give that up only as its calls end."""
        return self.held > self.target + self.target // 8

    @property
    def pressing(self) -> bool:
        """Whether a beat now, and not at the usual time, would let some call start sooner."""
        want = self.want
        if self.short or (self.owing and self.held > max(self.size, want.busy)):
            return True
        if not self._waits:
            return False
        if want.waited:
            return not self._said_waiting or self.target < SMALL_SHARE
        # The others hold their guesses until they hear that a wait is over, and most waits are over at once.
        held_back = 0 < max(self._waits) < 1.0 and want.guesses > want.seats + want.guessing
        return self._said_waiting or held_back


def plan_quota(
    gate: Gate,
    limit: Limit,
    shares: Sequence[Share],
    teams: dict[str, float],
    others: Sequence[Member],
    now: float,
    failing: Collection[str] = (),
) -> None:
    """Plan this gateway's shares of one quota, and give its gate its part of the limit. `teams` has their weights."""
    demand, part = gate.demand(), limit
    for share in shares:
        want, share.teams = want_of(share.pool, demand), teams
        if share.pool.kind == "slots":
            want = want._replace(credit=gate.quota.credit(gate.now()), sure=gate.quota.sure_waiting())
        if teams:
            want = want._replace(teams=tuple(map(tuple, gate.quota.asks(share.pool.kind, gate.now()))))
        share.plan(want, others, now, failing)
        part = share.apply(part)
        gate.quota.teams.weights = teams | share.weights_here
    gate.others_guess = any(share.others_guess for share in shares)
    hold = any(share.hold_guesses for share in shares)
    if (part, hold) != (gate.quota.limit, gate.quota.hold_guesses):
        gate.resize(part, hold)
