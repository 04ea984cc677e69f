"""What a team must not reach through a gateway, and tokens that a restore must not bring back."""

import asyncio
import socket
from contextlib import closing, nullcontext
from functools import partial
from io import FileIO

import pytest
from support.clusters import primary
from support.replicas import Replicas
from support.stores import joined
from support.teams import Team

from lookahead.cluster import layout
from lookahead.cluster.backup import backup, restore
from lookahead.cluster.backup import load as load_dump
from lookahead.core.addresses import TEAM_NETWORKS, is_open_to_teams, opened_to_teams
from lookahead.core.callers import hash_of
from lookahead.core.config import load
from lookahead.core.errors import UsageError
from lookahead.gateway.front.callbacks import may_call_back
from lookahead.store.schema import Schema
from lookahead.store.teams import Teams
from lookahead.transport.http1 import Server
from lookahead.upstream import dialer

PRIVATE = "10.0.0.7 172.16.3.4 192.168.1.1 100.64.0.1 fd12::1 fec0::1 ::ffff:10.0.0.7 64:ff9b::a00:7 10.7".split()


def test_a_private_address_is_closed_to_teams_unless_the_operator_has_opened_it(monkeypatch):
    """These are pure functions, and nothing is sent."""
    monkeypatch.delenv(TEAM_NETWORKS, raising=False)
    assert [opened_to_teams(is_local) for is_local in (True, False)] == [None, ""]
    assert not any(is_open_to_teams(it, "") or may_call_back(it, None) for it in PRIVATE)
    assert is_open_to_teams("93.184.216.34", "") and is_open_to_teams("2606:2800:220:1::1", "")
    assert [may_call_back("127.0.0.1", opened) for opened in (None, "")] == [True, False]
    monkeypatch.setenv(TEAM_NETWORKS, "172.16.0.0/16, fd12::1,127.0.0.0/8,fe80::/10")
    is_open = partial(is_open_to_teams, opened=opened_to_teams(True))
    assert [*filter(is_open, [*PRIVATE, "127.0.0.1", "fe80::1"])] == ["172.16.3.4", "fd12::1"]
    monkeypatch.setenv(TEAM_NETWORKS, "tools.internal")
    with pytest.raises(UsageError, match=TEAM_NETWORKS):
        opened_to_teams(True)


async def test_a_gateway_says_why_it_does_not_connect_for_a_team():
    with socket.create_server(("127.0.0.1", 0)) as own, pytest.raises(PermissionError, match=TEAM_NETWORKS):
        await dialer._open(Server(*own.getsockname(), None, (), ""), (own.family, own.getsockname()), nullcontext)


def test_a_restored_token_is_valid_only_if_the_replaced_store_had_it_valid(tmp_path):
    with closing(Replicas()) as replicas:
        store, file = replicas.new_database(), tmp_path / "store.backup"
        config = layout.create(tmp_path / "cluster", postgres=replicas.conninfo(store))
        replicas.sql(Schema().program, store)
        replicas.sql("INSERT INTO tokens SELECT unnest('{kept,revoked}'::text[]), '', 'runner'", store)
        backup(config, file)
        replicas.sql("UPDATE tokens SET revoked = now() WHERE id = 'revoked'", store)
        restore(config, file, True)
        assert replicas.sql("SELECT id FROM tokens WHERE revoked IS NULL", store) == [("kept",)]
        replicas.sql("DROP SCHEMA lookahead CASCADE", store)
        restore(config, file, True)
        assert not replicas.sql("SELECT id FROM tokens WHERE revoked IS NULL", store)


def test_a_whole_restore_brings_back_the_tokens_that_a_partial_one_doubted(tmp_path):
    with closing(Replicas()) as replicas:
        store, file = replicas.new_database(), tmp_path / "store.backup"
        config = layout.create(tmp_path / "cluster", postgres=replicas.conninfo(store))
        replicas.sql(Schema().program, store)
        replicas.sql("INSERT INTO tokens SELECT unnest('{kept,revoked}'::text[]), '', 'runner'", store)
        backup(config, file)
        replicas.sql("DROP SCHEMA lookahead CASCADE", store)
        restore(config, file, True)

        async def revoke():
            async with joined(replicas.conninfo(store)) as gateway:
                await Teams(gateway.primary, None).revoke("revoked")

        asyncio.run(revoke())
        with FileIO(file) as whole:
            load_dump(config, whole, True, is_whole=True, source="the archive")
        assert replicas.sql("SELECT id FROM tokens WHERE revoked IS NULL", store) == [("kept",)]


def test_the_store_alone_lacks_what_vouches_for_a_certificate_to_a_tokens_client(cluster):
    team = Team(cluster, "red")
    with primary(load(cluster.config)) as store:
        [(stored,)] = store.execute("SELECT hash FROM lookahead.tokens")
    assert hash_of(team.token) not in stored and team.client.list() == []
