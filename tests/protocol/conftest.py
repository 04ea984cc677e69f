from contextlib import closing

import pytest
from support.replicas import Replicas
from support.stand_in_runner import Rig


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
async def start_rig(tmp_path, replicas, database):
    """Starts gateways and one runner. No gateway may have hit an error by the end of the test."""
    rigs = []

    async def start(gateways=1, patch="", capacity=1000, keeps_scripts=False, **settings):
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
