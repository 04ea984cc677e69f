"""What is known of programs, in a cluster's store."""

import pytest
from support.stores import joined

from lookahead.core.learning import Known
from lookahead.store import programs
from lookahead.store.programs import Stored, StoredPrograms

RED, BLUE = "team:red/a.py 1", "team:blue/a.py 1"


@pytest.fixture
async def table(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        yield StoredPrograms(store.primary)


async def test_only_the_next_revision_is_saved_and_it_may_be_sent_twice(table):
    first, rival = Stored(1, Known(1, branches={"a:1": (1.0, 2.0)})), Stored(1, Known(2))
    assert [await table.write({RED: one}) for one in (first, first, rival)] == [{RED}, {RED}, set()]
    assert await table.read([RED, BLUE]) == {RED: first, BLUE: Stored()}
    assert await table.write({RED: rival._replace(revision=2), BLUE: rival}) == {RED, BLUE}


async def test_a_team_with_many_programs_loses_its_oldest_and_no_other_teams(table, monkeypatch):
    monkeypatch.setattr(programs, "MOST_FOR_A_TEAM", 2)
    names = [BLUE, *(f"{RED}{number}" for number in range(3))]
    for name in names:
        await table.write({name: Stored(1, Known(1))})
    await table.expire()
    assert [found.revision for found in (await table.read(names)).values()] == [1, 0, 1, 1]
