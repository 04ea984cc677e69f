"""What a replica says of its log in an election."""

from types import SimpleNamespace

import pytest

from lookahead.cluster import layout
from lookahead.cluster.postgres import Postgres

pytestmark = pytest.mark.quick


async def test_a_settled_replica_gives_the_position_at_which_its_replay_ended(tmp_path):
    config, asked = layout.create(tmp_path), []

    async def rows(query):
        """The replay ends just as the server looks at what it waits for."""
        asked.append(query)
        position = "0/20" if "wait_event" in "".join(asked).rpartition("replay_lsn")[0] else "0/10"
        replayed = [position] * ("replay_lsn" in query)
        if "wait_event" in query:
            return [(False, *replayed, "RecoveryRetrieveRetryInterval", "", None, None, None, False, False, [])]
        return [replayed or ("7", 1, "0/20", None)]

    server = Postgres(config, config.node("store1"), tmp_path)
    server._connection, server._rows = SimpleNamespace(closed=False), rows
    replica = await server._read()
    assert replica.settled and replica.position.lsn == 0x20
