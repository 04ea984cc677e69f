import pytest
from support.stand_in_gateway import SECRET, StandInGateway


@pytest.fixture
async def gateway(tmp_path):
    async with StandInGateway(tmp_path, env={"A_COPY": f"Bearer {SECRET}", "FROM_RUNNER": "yes"}) as started:
        yield started
