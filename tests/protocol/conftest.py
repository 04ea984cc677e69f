from contextlib import closing

import pytest
from support.replicas import Replicas
from support.stand_in_runner import Rig

from lookahead.core import relaying

# A stall of the machine looks like a lost node, whose runs would move. One that has died is still noticed.
_PATIENT = """
from lookahead.core import presence, relaying
from lookahead.gateway.members import fleet, ownership, patience, relays
ownership.TAKEOVER_SECONDS = ownership.DOUBTED_SECONDS = patience.SOONEST_LOST_SECONDS = patience.LOST_SECONDS = 600
fleet.SILENT_SECONDS = relays.SILENT_SECONDS = relaying.LOST_SECONDS = 600
presence.Door.is_absent = False
"""


@pytest.fixture(scope="module")
def replicas():
    with closing(Replicas()) as servers:
        yield servers


@pytest.fixture
def own_replicas():
    with closing(Replicas()) as servers:
        yield servers


@pytest.fixture
def database(replicas):
    return replicas.new_database()


@pytest.fixture
async def start_rig(tmp_path, replicas, database, monkeypatch):
    """Starts gateways and one runner. No gateway may have hit an error by the end of the test.

    A test that pauses or cuts off a node or the store needs `minds_silence`, with which nodes give up as shipped.
    """
    rigs = []

    async def start(gateways=1, patch="", capacity=1000, keeps_scripts=False, minds_silence=False, **settings):
        if not minds_silence:
            patch = _PATIENT + patch
            monkeypatch.setattr(relaying, "LOST_SECONDS", 600)
        rigs.append(rig := Rig(tmp_path, replicas.conninfo(database), gateways, **settings))
        for name in rig.names:
            rig.start(name, patch)
        await rig.add_runner(capacity, keeps_scripts=keeps_scripts)
        await rig.upload()
        return rig

    yield start
    for rig in rigs:
        rig.close()
    for log in tmp_path.glob("*.log"):
        print(log.name, log.read_text(), sep="\n")
        assert "Traceback" not in log.read_text()
