"""Runs' large files wait when a replica's disk is nearly full, and all else goes on."""

import os
import shutil
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from support.replicas import Replicas
from support.stand_in_runner import JOB
from support.stores import joined

from lookahead.cluster import layout
from lookahead.cluster.rules import Replica
from lookahead.cluster.store import StoreNode
from lookahead.core import bundle
from lookahead.core.api import Refused
from lookahead.core.packs import PackAnswer, PackRequest
from lookahead.gateway.front.bundles import Bundles
from lookahead.gateway.front.packs import PackServer
from lookahead.store.files import Files
from lookahead.store.packs import NoRoom, Packs


async def test_only_a_run_with_large_files_waits_and_it_goes_on_once_there_is_room(tmp_path, caplog, monkeypatch):
    config = layout.create(tmp_path)
    node = StoreNode(config, config.node("store1"))
    await node.session.close()
    with closing(Replicas()) as replicas:
        node._postgres._login = lambda _: replicas.conninfo("postgres", "primary")
        async with joined(replicas.conninfo("postgres")) as store:
            packs, channel, request = Packs(store, 3600), Mock(backlog=0), PackRequest("large", 1, "more", b"more")
            await store.queue.submit("large", JOB, {}, take=False)
            await packs.put("large", 1, "first", os.urandom(9 << 20))
            await node._postgres.announce_shortage(3600)

            await PackServer(packs).answer(channel, request)
            with pytest.raises(NoRoom):
                await Files(store.primary, packs=packs).put("large", 1, 9, b"piece")
            channel.send.assert_not_called()
            assert caplog.text.count("run large waits to save its large files") == 1
            await store.queue.submit("small", JOB, {}, take=False)
            await packs.put("small", 1, "first", b"small")
            with monkeypatch.context() as patched, pytest.raises(Refused, match="nearly full"):
                patched.setattr(bundle, "read_with_parts", lambda data, name: ([], []))
                await Bundles(store, bytes(32)).put("shipped", bytes(2 << 20))

            await node._postgres.announce_shortage(0)
            await PackServer(packs).answer(channel, request)
            channel.send.assert_called_once_with(PackAnswer("large", 1, "more", False))
            assert await packs.get("large", "more") == b"more"


@pytest.mark.parametrize(("total", "free", "is_short"), [(500, 3, True), (500, 5, False), (20, 3, False)])
async def test_the_primary_announces_a_standby_that_is_nearly_full(tmp_path, monkeypatch, total, free, is_short):
    config = layout.create(tmp_path)
    node = StoreNode(config, config.node("store1"))
    await node.session.close()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=total << 30, free=free << 30))
    monkeypatch.setattr("lookahead.cluster.store._SLOT_SECONDS", 0)
    standby, node._postgres = await node.status(), AsyncMock()
    await node._keep_log(Replica("store2", primary=True), [standby])
    assert node._postgres.announce_shortage.called == is_short
