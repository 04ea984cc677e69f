import uuid

import pytest
from support.attempts import Attempt, MemoryStore

from lookahead.calls.hub import Hub


@pytest.fixture
def run():
    return uuid.uuid4().hex


@pytest.fixture
async def store():
    return MemoryStore()


@pytest.fixture
async def new_hub(store):
    hubs = []

    def make(limit=None, **options):
        hubs.append(Hub(store, {"model": limit} if limit else {}, **options))
        return hubs[-1]

    yield make
    for hub in hubs:
        await hub.close()
        assert not hub.counters["illegal_moves"]


@pytest.fixture
def attempt(new_hub, run, sim):
    """Starts an attempt at the test's run: on a new gateway, unless one is given."""

    async def start(hub=None, url=sim.url, name=run, **options):
        started = Attempt(hub or new_hub(), name, url, **options)
        started.record = await started.session.open()
        return started

    return start
