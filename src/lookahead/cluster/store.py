"""A store node: holds its replica at the start gate, then hands it to Patroni and rules on Patroni's promotions."""

from __future__ import annotations

import asyncio
import json
import sys
import time
from contextlib import suppress

import psycopg
from aiohttp import web
from msgspec.structs import replace

from lookahead.cluster import log_files, programs, rules, settings
from lookahead.cluster.leader_key import LeaderKey
from lookahead.cluster.peers import SILENCE, TICK, UNREACHABLE, Supervisor, answer, ask, log, write_if_changed
from lookahead.cluster.postgres import UNKNOWN_SOURCE, Postgres
from lookahead.cluster.room import Room
from lookahead.cluster.rules import NOTHING, Position, Replica
from lookahead.cluster.vigil import until_gone
from lookahead.core.config import Config, Node
from lookahead.core.machine import Process
from lookahead.core.presence import ABSENT_SECONDS

_STUCK_TICKS = round(15 / TICK)  # Counted in ticks, so that time spent frozen does not count.
_FULL_STEPS = 4  # Replicas that share a disk have all said that it is full by then.
_STARTS = 3  # So many may fail by chance.
_ELECTION_SECONDS = 5.0
_CLEAN_STOP_SECONDS = 10.0
_RETRY_COPY_SECONDS = 2.0
_THIRD_SECONDS = 10.0  # For a replica that is answering to catch up. Without it, a whole copy replaces a rewind.
_CHECKING, _LATE = "checking its disk", "waiting for word from the primary"
_INSPECT_SECONDS = 6 * 3600.0
_SLOT_SECONDS = 5.0
_MEND_AGAIN_SECONDS = 3600.0  # Damage that a new copy still has is on every disk, and another copy would do no better.


class StoreNode(Supervisor[Replica]):
    replaces = "postgres", "postgres.new", "postgres.old"

    def __init__(self, config: Config, node: Node) -> None:
        super().__init__(config, node, Replica)
        self._postgres = Postgres(config, node, self.credentials)
        self._room = Room(self._postgres.pgdata)
        self._key = LeaderKey(self.session, config.of_role("etcd"))
        self._patroni: asyncio.subprocess.Process | None = None
        self._watching: asyncio.Task[None] | None = None  # It ends Patroni as soon as the server has ended.
        self._trusted = False
        self._reached = NOTHING  # A server that was stopped is trusted again only once it has got back here.
        self._followers: set[str] | None = None  # If it led: the standbys that may have more than `_reached`.
        self._led_at = 0.0
        self._failed_starts = 0  # In a row, and only those for which nothing but the disk's contents can be to blame.
        self._log_end: Position | None = None
        self._copied_from = ""  # Until that copy has been compared with the third replica.
        self._suspects: dict[str, int] = {}
        self._alarms: set[object] = set()  # The signs of damage for which it has last checked its disk.
        self._is_reported, self._failed_archive_copies = False, 0
        self._rewound = 0  # The timeline that it last rewound to. A second try at that would do no better.
        self._starts = 0  # Since the server last answered.
        self._goal: Position | None = None  # Where the primary was when this node began to follow it.
        self._progress: object = None
        self._still_ticks = self._slow_ticks = self._full_steps = 0
        self._promoting_until = 0.0
        self._next_claim = 0.0
        self._vouched_to = ""
        self._damaged = False
        self._mended_at = -_MEND_AGAIN_SECONDS
        self._inspected_at: float | None = None
        self._inspecting: asyncio.Task[None] | None = None
        self._rebuilding: asyncio.Task[None] | None = None
        self._keeping_log: asyncio.Task[None] | None = None
        self._providing: asyncio.Task[None] | None = None
        self._doubts_indexes = False  # A damaged primary has given way.
        self._process = Process.current()
        self._vigils: dict[str, asyncio.Task[None]] = {}  # For a peer that is the primary. It ends if that is absent.
        self._absent: set[str] = set()  # The peers whose vigil has ended, until their next word.
        self.app.router.add_post("/vote", self._vote)
        self.app.router.add_post("/elect", self._elect)
        self.app.router.add_post("/suspect", self._hear_suspicion)

    def write_credentials(self) -> None:
        super().write_credentials()
        self._postgres.write_passfile()

    async def status(self) -> Replica:
        empty = self._postgres.empty
        is_believed = not self._doubts_indexes and time.monotonic() > self._mended_at + _MEND_AGAIN_SECONDS
        me = Replica(self.node.name) if empty else await self._postgres.read()
        self._reached, self._is_reported = max(self._reached, me.position or NOTHING), me.damaged
        self._note_followers(me)
        me = replace(
            me,
            state=self.state,
            promised=self._postgres.promised,
            trusted=self._trusted and me.position in (None, self._reached),
            log_end=self._log_end,
            suspects=self._suspects,
            process=self._process,
            promoting=time.monotonic() < self._promoting_until,
        )
        self._damaged |= me.damaged and is_believed
        me = replace(me, damaged=self._damaged, full=self._room.lacks(), nearly_full=self._room.is_nearly_full())
        if self._damaged and not (empty or self._patroni) and rules.can_be_spared(me, self.others()):
            return replace(me, disk="broken", position=None, settled=False)
        primary = rules.current_primary([me, *self.others()])
        in_step = primary is not None and (me.position or NOTHING).timeline == (primary.position or NOTHING).timeline
        return replace(
            me,
            disk="empty" if empty else "broken" if self._failed_starts >= _STARTS and me.position is None else "used",
            managed=programs.is_running(self._patroni),
            ready=in_step and self.state in ("primary", "standby"),
            sees_primary=primary is not None or self._is_fed(me),
        )

    def _is_fed(self, me: Replica) -> bool:
        if me.source is None or me.source == UNKNOWN_SOURCE:
            return False
        name = self.config.of_role("store")[me.source].name
        return rules.is_fed(me, self._heard.get(name), ABSENT_SECONDS if name in self._absent else SILENCE)

    def _note_followers(self, me: Replica) -> None:
        if me.primary:
            self._followers = {peer.name for peer in self.peers if peer.name in me.readers}
            self._led_at = time.monotonic()
        if self._followers is not None:
            self._followers.update(other.name for other in self.others())

    async def news_of(self, peer: Node) -> Replica | None:
        """Every run waits for the primary, so it counts as gone as soon as `cluster.vigil` finds it absent."""
        asking, vigil = asyncio.create_task(super().news_of(peer)), self._vigils.get(peer.name)
        try:
            await asyncio.wait([asking, vigil or asking], return_when=asyncio.FIRST_COMPLETED)
            news = asking.result() if asking.done() else None
        finally:
            asking.cancel()
        if news:
            self._absent.discard(peer.name)
        elif vigil and vigil.done():
            self._absent.add(peer.name)
        if vigil and (vigil.done() or not (news and news.primary)):
            self._vigils.pop(peer.name).cancel()
        elif news and news.primary and not vigil:
            watch = until_gone(self.session, self.config, self.node, peer, news.process)
            self._vigils[peer.name] = asyncio.create_task(watch)
        return news

    async def step(self) -> bool:
        me, others = await self.status(), self.others()
        primary = rules.current_primary([me, *others])
        self._note_progress(me, others, primary)
        if primary is None and len(others) == 2:  # The others may be waiting for this very disk.
            self._room.spend_reserve_if_full()
        self._full_steps = self._full_steps + 1 if rules.should_make_way(me, others) else 0
        # This goes on at the gate too, or a replica that is catching up would keep all the log that it is sent.
        if primary is not None and me.position is not None and not _is_going(self._keeping_log):
            self._keeping_log = asyncio.create_task(self._keep_log(me, others))
        if programs.is_running(self._patroni):
            await self._serve(me, others, primary)
        elif self._patroni is not None:
            await self._return_to_gate("Patroni has ended" if self._postgres.started else "PostgreSQL has ended")
        elif primary is not None and await self._is_confirmed(primary, others):
            await self._catch_up(me, others, primary)
        elif primary is None and me.sees_primary:
            self.say(_LATE)
        else:
            await self._compare_disks(me, others)
        return me.ready and not self._still_ticks

    async def stop(self) -> None:
        chores = self._inspecting, self._rebuilding, self._keeping_log, self._providing
        for task in filter(None, (*chores, *self._vigils.values())):
            task.cancel()
        await programs.kill(self._patroni)
        await self._postgres.stop(_CLEAN_STOP_SECONDS)

    # At the gate.

    async def _is_confirmed(self, primary: Replica, others: list[Replica]) -> bool:
        """A deposed primary may not know it, and my own disk may have forgotten. The third replica or etcd knows."""
        if any(other.trusted and other is not primary for other in others):
            return True
        return await self._key.confirms(primary.name, (primary.position or NOTHING).timeline)

    async def _catch_up(self, me: Replica, others: list[Replica], primary: Replica) -> None:
        assert primary.position is not None
        if self._postgres.promised > primary.position.timeline:  # It has voted since this step began.
            return
        source, self._log_end, self._followers = self.config.node(primary.name), None, None
        if me.system not in (0, primary.system):
            self._postgres.follow(None)
            self.say(f"holds another database than {primary.name}: stop it and empty {self.node.data} to join")
        elif me.disk != "used" or self._is_stuck() or rules.has_diverged(me, primary):
            await self._repair(me, primary)
        elif not self._postgres.started:
            await self._start_server(source)
        else:
            self._postgres.follow(source)
            self._goal = self._goal or primary.position
            if me.position is not None and me.position >= self._goal:
                await self._admit(me, others)
            else:
                self.say(f"catching up with {primary.name}")

    async def _repair(self, me: Replica, primary: Replica) -> None:
        source = self.config.node(primary.name)
        self._trusted, self._goal, timeline = False, None, (primary.position or NOTHING).timeline
        await self._postgres.stop(_CLEAN_STOP_SECONDS)
        spare = me.disk != "empty" and await self._others_have_it_all(source)
        if spare and rules.has_diverged(me, primary) and self._rewound != timeline:
            self.say(f"rewinding to {primary.name}")
            self._rewound = timeline
            await self._postgres.rewind(source)
        else:
            await self._copy(primary, spare or me.disk == "empty")
        self._failed_starts = self._starts = self._still_ticks = 0
        if not self._postgres.empty:
            await self._start_server(source)

    async def _copy(self, primary: Replica, is_spare: bool) -> None:
        """A standby's copy may lack the last commits, so it replaces only a disk that is the second copy of nothing."""
        sources = (is_spare and rules.sound_sources(primary, self.others())) or [primary]
        name = min((source.name for source in sources), key=lambda name: self._suspects.get(name, 0))
        self.say(f"copying from {name}")
        if is_spare and not await asyncio.to_thread(self._room.fits_a_copy):
            self._postgres.discard()
        if await self._postgres.copy(self.config.node(name)):
            self._mended_at = time.monotonic() if self._damaged else self._mended_at
            self._copied_from, self._inspected_at, self._damaged = name, None, False
        else:
            self._suspect(name)
            await asyncio.sleep(_RETRY_COPY_SECONDS)

    def _suspect(self, name: str) -> None:
        self._suspects[name] = self._suspects.get(name, 0) + 1

    async def _others_have_it_all(self, primary: Node) -> bool:
        """Whether the third replica has all that the primary has now, so that my disk is the second copy of nothing."""
        lead = await ask(self.session, primary, "status", Replica)
        if lead is None or lead.position is None or not lead.primary:
            return False
        ticks = round(_THIRD_SECONDS / TICK)
        while ticks:
            thirds = [other for other in self.others() if other.name != lead.name]
            if not thirds or (thirds[0].trusted and (thirds[0].position or NOTHING) >= lead.position):
                return bool(thirds)
            ticks -= thirds[0].state != _CHECKING  # That takes as long as its disk is large, and it streams meanwhile.
            await asyncio.sleep(TICK)
        return False

    async def _compare_disks(self, me: Replica, others: list[Replica]) -> None:
        self._goal = None
        if rules.should_create(me, others):
            self.say("creating the database")
            await self._postgres.create()
            self._inspected_at = time.monotonic()
        is_mute = me.disk == "used" and me.position is None and (self._starts > _STARTS or self._is_stuck())
        if is_mute and self._log_end is None:
            self._trusted = False
            await self._postgres.stop()
            with suppress(OSError):
                self._log_end = await asyncio.to_thread(log_files.last_record, self._postgres.pgdata / "pg_wal")
        if not self._postgres.empty and not self._postgres.started:
            await self._start_server(None)
        elif me.position is not None and self._may_pass(me, others):
            await self._admit(me, others)
        else:
            if me.disk != "empty":
                self._postgres.follow(None)
            self.say(f"waiting for {self.absent() or 'a primary'}")

    def _may_pass(self, me: Replica, others: list[Replica]) -> bool:
        if me.trusted or rules.holds_everything(me, others):
            return True
        return self._followers is not None and rules.lost_nothing(me, others, self._reached, self._followers)

    async def _start_server(self, source: Node | None) -> None:
        self._trusted &= not self._postgres.has_crashed
        if self._starts:
            self._failed_starts = self._failed_starts + 1 if await self._postgres.could_start_a_sound_disk() else 0
        self._starts += 1
        if self._starts > _STARTS:
            self.say(
                f"PostgreSQL does not start: {'see the log' if self._failed_starts else 'it lacks room or memory'}"
            )
            await asyncio.sleep(1)
        await self._postgres.start(source)

    async def _admit(self, me: Replica, others: list[Replica]) -> None:
        if self._inspected_at is None:  # Afterwards, the gate is passed by what holds then.
            self.say(_CHECKING)
            return await self._inspect(me, others, gently=False)
        self._postgres.promise(rules.newest_timeline([me, *others]))
        self._trusted, self._reached, self._goal, self._rewound = True, me.position or NOTHING, None, 0
        self._followers = None
        await self._key.announce_database(me.system)
        path = self.credentials.with_name("patroni.json")
        chosen = settings.patroni_settings(
            self.config, self.node, self._postgres.pgdata, self.authority, self.credentials
        )
        await self._key.announce_settings(chosen["bootstrap"]["dcs"])
        write_if_changed(path, json.dumps(chosen, ensure_ascii=False))
        (self._postgres.pgdata / "patroni.dynamic.json").unlink(missing_ok=True)
        self._postgres.correct_start_time()
        self._patroni = await asyncio.create_subprocess_exec(sys.executable, "-P", "-m", "patroni", path)
        self._watching = asyncio.create_task(self._end_with_server(self._patroni))
        self.say("starting Patroni")

    async def _end_with_server(self, patroni: asyncio.subprocess.Process) -> None:
        """Or Patroni would start the server again, with no gate."""
        await self._postgres.until_ended()
        await programs.kill(patroni)

    async def _inspect(self, me: Replica, others: list[Replica], gently: bool) -> None:
        timeline = (me.position or NOTHING).timeline
        alike = [self.config.node(other.name) for other in others if (other.position or NOTHING).timeline == timeline]
        try:
            if fault := await self._postgres.inspect(alike, timeline, gently):
                log.warning("its disk %s", fault)
                self._damaged = True
        except psycopg.Error as error:
            log.warning("cannot check its disk: %s", error)
            self._damaged |= isinstance(error, psycopg.InternalError)
        if self._damaged and self._copied_from:
            self._suspect(self._copied_from)
        self._inspected_at, self._copied_from = time.monotonic(), ""

    def _inspect_if_due(self, me: Replica, others: list[Replica]) -> None:
        """Now and then, and at each new sign of damage. Copies that keep failing count ever more seldom."""
        if _is_going(self._inspecting):
            return
        counts = {(other.name, other.process): other.suspects.get(me.name, 0) for other in others}
        counts["an archive", None] = self._failed_archive_copies
        alarms: set[object] = {(peer, count.bit_length()) for peer, count in counts.items() if count}
        alarms |= {"reported"} if self._is_reported else set()
        is_alarmed, self._alarms = bool(alarms - self._alarms) and not me.damaged, alarms
        if is_alarmed or time.monotonic() > (self._inspected_at or 0) + _INSPECT_SECONDS:
            self._inspected_at = time.monotonic()
            self._inspecting = asyncio.create_task(self._inspect(me, others, gently=not is_alarmed))

    async def _rebuild_indexes(self) -> None:
        log.info("rebuilding the indexes, since another replica's disk is damaged")
        await self._postgres.rebuild_indexes()
        self._doubts_indexes = False

    def _note_progress(self, me: Replica, others: list[Replica], primary: Replica | None) -> None:
        progress = me.position or self._postgres.recovery_progress()
        behind = me.position is None or (primary is not None and me.position < (primary.position or NOTHING))
        behind |= me.writing and rules.can_be_replaced(me, others)  # Its disk may hang.
        if not behind or progress != self._progress:
            self._still_ticks = self._slow_ticks = 0
        elif self._still_ticks > 1 and not me.primary and self._postgres.waits_for_disk():
            self._slow_ticks += 1  # A restart or a copy would only give that disk more to do.
        else:
            self._still_ticks += 1
        self._progress = progress
        if me.position is not None:
            self._starts, self._failed_starts, self._log_end = 0, 0, None

    def _is_stuck(self) -> bool:
        return self._still_ticks > _STUCK_TICKS

    # Under Patroni.

    async def _serve(self, me: Replica, others: list[Replica], primary: Replica | None) -> None:
        if me.primary and primary is not me:
            await self._return_to_gate("a later election has been held")
        elif primary is not None and rules.has_diverged(me, primary):
            await self._return_to_gate(f"its log has diverged from {primary.name}'s")
        elif self._is_stuck():
            await self._return_to_gate("it is making no progress")
            self._still_ticks *= not me.primary  # A disk that hung has lost nothing, and needs no copy.
        elif me.damaged and rules.can_be_spared(me, others):
            self._trusted = False
            await self._return_to_gate("its disk is damaged")
        elif self._full_steps > _FULL_STEPS:
            await self._return_to_gate("its disk is full")
            await asyncio.sleep(_ELECTION_SECONDS)  # Or it could win again.
        elif primary is not None:
            if self._doubts_indexes and me.primary and not _is_going(self._rebuilding):
                self._rebuilding = asyncio.create_task(self._rebuild_indexes())
            self._doubts_indexes &= me.primary or me.promoting
            self._inspect_if_due(me, others)
            if not _is_going(self._providing):
                self._providing = asyncio.create_task(self._provide_for_faults(me.primary))
            if me.primary:
                self._promoting_until = 0.0
            if not others:
                self.say(f"waiting for {self.absent()}")
            elif self._slow_ticks > _STUCK_TICKS:
                self.say("held up by its disk")
            elif self.state in ("primary", "standby") or await self._patroni_answers():
                self.say("primary" if me.primary else "standby")
        elif any(replica.sees_primary for replica in (me, *others)):
            self.say(_LATE)
        elif time.monotonic() > self._next_claim and rules.should_claim(me, others):
            await self._claim(others)
        elif not any(other.trusted for other in others) and self.absent():
            self.say(f"waiting for {self.absent()}")
        else:
            self.say("electing a primary")

    async def _keep_log(self, me: Replica, others: list[Replica]) -> None:
        """A replica on another timeline, or with no position, may need any part of the log that is still here."""
        timeline = (me.position or NOTHING).timeline
        positions = {other.name: other.position or NOTHING for other in others}
        await self._postgres.keep_log_for({name: at.lsn * (at.timeline == timeline) for name, at in positions.items()})
        if me.primary and any(replica.nearly_full for replica in (me, *others)):
            await self._postgres.announce_shortage(3 * _SLOT_SECONDS)
        await asyncio.sleep(_SLOT_SECONDS)

    async def _provide_for_faults(self, is_primary: bool) -> None:
        await asyncio.to_thread(self._room.keep_reserve)
        with suppress(*UNREACHABLE):
            await self._vouch()
            if is_primary and self.node.zone:
                await self._key.keep_apart(self.node.zone)
        await asyncio.sleep(_SLOT_SECONDS)

    async def _vouch(self) -> None:
        """Tell an etcd that was founded after the last election which timeline is the newest."""
        if (founding := await self._key.founding()) != self._vouched_to:
            asked = await asyncio.gather(*(ask(self.session, peer, "status", Replica) for peer in self.peers))
            if timeline := rules.certain_timeline(await self.status(), [other for other in asked if other]):
                await self._key.vouch(timeline, founding)
                self._vouched_to = founding

    async def _claim(self, others: list[Replica]) -> None:
        """Taking the key from a replica that has just taken it would depose that one, so I say so and ask afresh."""
        asking = (ask(self.session, self.config.node(other.name), "status", Replica) for other in others)
        if rules.should_claim(await self.status(), [other for other in await asyncio.gather(*asking) if other]):
            log.info("no replica sees a primary: taking the leader key")
            self._promoting_until = self._next_claim = time.monotonic() + SILENCE
            await self._key.claim(self.node.name)

    async def _patroni_answers(self) -> bool:
        try:
            async with self.session.get(f"https://{self.node.address('patroni')}/health"):
                return True
        except UNREACHABLE:
            return False

    async def _return_to_gate(self, reason: str) -> None:
        self.say(f"back at the gate: {reason}")
        self._trusted &= not self._postgres.has_crashed  # Nobody saw how far it had got.
        if time.monotonic() > self._led_at + SILENCE:  # Nor who followed it at the end.
            self._followers = None
        await asyncio.gather(programs.kill(self._patroni), self._postgres.stop())  # Either may hang on the disk.
        self._patroni = None

    async def _hear_suspicion(self, request: web.Request) -> web.Response:
        self._failed_archive_copies += 1
        return answer(await self.status())

    async def _elect(self, request: web.Request) -> web.Response:
        """Patroni holds the leader key, and promotes this replica if the answer is true."""
        self._promoting_until = time.monotonic() + _ELECTION_SECONDS
        try:
            async with asyncio.timeout(_ELECTION_SECONDS):
                won = await self._hold_election()
        except UNREACHABLE:
            won = False
        self._promoting_until = time.monotonic() + _ELECTION_SECONDS if won else 0.0
        return answer(won)

    async def _hold_election(self) -> bool:
        founding = await self._key.founding()
        # A trial first, so that a lost election uses up no timeline.
        while (voters := await self._collect_votes(0)) is None:
            me = await self.status()
            if me.settled and any((other.position or NOTHING) > (me.position or NOTHING) for other in self.others()):
                return False
            await asyncio.sleep(TICK / 4)
        me = await self.status()
        self._doubts_indexes |= any(other.damaged for other in (*voters, *self.others()))
        timeline = rules.newest_timeline([me, *voters]) + 1
        self._postgres.promise(timeline)
        if me.position is None or await self._collect_votes(timeline) is None:
            return False
        await asyncio.gather(self._key.announce_timeline(timeline), self._key.vouch(timeline, founding))
        self._postgres.skip_to(timeline, me.position.timeline)
        log.info("elected for timeline %d by %s", timeline, " and ".join(voter.name for voter in voters))
        return self._postgres.promised == timeline

    async def _collect_votes(self, timeline: int) -> list[Replica] | None:
        """The voters, as soon as they are enough."""
        ballots = [
            asyncio.create_task(ask(self.session, peer, "vote", Replica, candidate=self.node.name, timeline=timeline))
            for peer in self.peers
        ]
        voters = []
        try:
            for ballot in asyncio.as_completed(ballots):
                if (voter := await ballot) is not None:
                    voters.append(voter)
                    if rules.may_lead(await self.status(), voters):
                        return voters
            return None
        finally:
            for pending in ballots:
                pending.cancel()

    async def _vote(self, request: web.Request) -> web.Response:
        """Answer with my position once it is final: while I stream from an old primary, it can still commit."""
        ballot = await request.json()
        candidate = self.config.of_role("store").index(self.config.node(ballot["candidate"]))
        deadline = time.monotonic() + SILENCE * 0.75
        while time.monotonic() < deadline:
            me = await self.status()
            if me.disk != "used" or me.log_end or (me.settled and not me.primary and me.source in (None, candidate)):
                if 0 < ballot["timeline"] <= self._postgres.promised:
                    break
                self._postgres.promise(ballot["timeline"])
                return answer(me)
            await asyncio.sleep(TICK / 8)
        raise web.HTTPConflict


def _is_going(task: asyncio.Task[None] | None) -> bool:
    return task is not None and not task.done()
