"""Gateways share what runs have taught, in far fewer statements than there are runs."""

import asyncio
import itertools
from contextlib import asynccontextmanager

import pytest
from support.virtual import run_virtually

from lookahead.agent.odds import BranchCounts
from lookahead.calls.history import History
from lookahead.core import learning, wire
from lookahead.core.job import Job
from lookahead.core.learning import Known, Lesson, merged
from lookahead.gateway.runs.lessons import PATIENCE_SECONDS, SOON_SECONDS, USUAL_SECONDS, Lessons
from lookahead.store.programs import Stored

pytestmark = pytest.mark.quick

JOB = Job("bundle", "script.py", (), code="one", team="red")
END = Lesson(True, 5000, {"model": 70})


class Store:
    def __init__(self):
        self.rows, self.statements, self.seconds = {}, 0, 0.01

    async def read(self, programs):
        found = {program: self.rows.get(program, Stored()) for program in programs}
        self.statements += 1
        await asyncio.sleep(self.seconds)
        return found

    async def write(self, changed):
        self.statements += 1
        await asyncio.sleep(self.seconds)
        saved = {name: new for name, new in changed.items() if new.revision == self.rows.get(name, (0,))[0] + 1}
        self.rows |= saved
        return set(saved)


@asynccontextmanager
async def gateways(count):
    store, histories = Store(), [History() for _ in range(count)]
    lessons = [Lessons(history, store, asyncio.get_running_loop().time) for history in histories]
    keeping = [asyncio.create_task(one.keep(lambda: False)) for one in lessons]
    yield store, histories, lessons
    for task in keeping:
        task.cancel()
    await asyncio.wait(keeping)


def test_a_programs_second_run_knows_of_its_first_on_any_gateway_and_no_other_team_does():
    async def whole():
        async with gateways(2) as (_, (first, second), lessons):
            first.teach(JOB.program, END._replace(branches={"ab:1": (3, 1)}))
            await asyncio.sleep(0.1)
            for program in JOB.program, JOB._replace(team="blue").program:
                await lessons[1].recall(program)
            return second.known(JOB.program), second.known(program)

    own, others = run_virtually(whole())
    assert (own, others) == (Known(1, 5000, {"model": 70}, {"ab:1": (3, 1)}), Known())
    assert BranchCounts(given=own.branches).of("ab:1") == (3, 1)


def test_gateways_that_save_at_one_moment_count_each_lesson_once():
    async def whole():
        async with gateways(5) as (store, histories, _):
            for history in histories:
                history.teach(JOB.program, END)
            await asyncio.sleep(USUAL_SECONDS)
            return store.rows[JOB.program].known.runs

    assert run_virtually(whole()) == 5


def test_an_unsafe_place_is_saved_at_once_however_many_lessons_follow_it():
    async def whole():
        async with gateways(2) as (_, (first, second), lessons):
            for _ in range(3):
                first.teach(JOB.program, END)
                first.places(JOB, ()).note_safe(["line"])
            await asyncio.sleep(2 * SOON_SECONDS)
            await lessons[1].recall(JOB.program)
            assert second.places(JOB, ()).is_proven("line")
            first.places(JOB, ()).note_unsafe(["line"])
            for _ in range(1000):
                first.teach(JOB.program, END)
            await asyncio.sleep(0.1)
            await lessons[1].exchange()
            return second.places(JOB, ()).is_unsafe("line")

    assert run_virtually(whole())


def test_a_steady_load_takes_a_statement_for_five_runs_at_most():
    async def whole():
        async with gateways(6) as (store, histories, lessons):
            for run in range(6000):  # Each gateway gets a run every three seconds, of twelve programs.
                await lessons[run % 6].recall(program := f"program {run // 6 % 12}")
                histories[run % 6].teach(program, END)
                await asyncio.sleep(0.5)
            return store.statements

    assert run_virtually(whole()) < 6000 / 5


def test_a_run_hardly_waits_for_a_store_that_does_not_answer():
    async def whole():
        async with gateways(1) as (store, _, (lessons,)):
            store.seconds, began = 1000, asyncio.get_running_loop().time()
            await lessons.recall(JOB.program)
            return asyncio.get_running_loop().time() - began

    assert run_virtually(whole()) == pytest.approx(PATIENCE_SECONDS)


def test_a_run_that_fails_takes_the_wide_start_away():
    assert merged(merged(Known(), END), Lesson(has_ended=True)) == Known(runs=2)


def test_what_is_known_stays_small_and_sound_whatever_runs_say():
    many, known = range(5000), Known()
    for turn in range(3):
        branches = {f"{turn}{n:099}": (1.5, 1e8) for n in many}
        branches |= {"x" * 9999: (1, 1), "nan": (float("nan"), 1), "none": (0, 0), "less": (-1, 2)}
        places = tuple((turn + 1 << 60) + n for n in many)
        known = merged(known, Lesson(True, 1, {str(n) * 25: n for n in many}, branches, places, places))
    assert len(learning.pack(known)) < 100_000 and learning.unpack(learning.pack(known)) == known
    assert all(name[0] == "2" and sum(counts) == pytest.approx(40) for name, counts in known.branches.items())


@pytest.mark.parametrize("data", [b"", b"\xc1", *map(wire.pack, [(2, Known(1)), (1, 5), 1, (1, Known(calls=None))])])
def test_nothing_is_known_from_another_version_or_from_damage(data):
    assert learning.unpack(data) == Known()


def test_a_program_is_a_chain_after_three_such_runs_until_one_gains_and_is_looked_at_now_and_then():
    knowns = list(itertools.accumulate([Lesson(was_chain=True)] * 20, merged, initial=Known()))
    assert [runs for runs, known in enumerate(knowns) if not known.is_chain] == [0, 1, 2, 16]
    assert merged(knowns[-1], END).is_chain and not merged(knowns[-1], Lesson(was_chain=False)).is_chain
