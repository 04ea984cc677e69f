"""An etcd member, and its start gate.

A member never reuses its disk, which may be an old copy. If the other two have a quorum, it joins them as a new
member, which Raft brings up to date. If not, it waits until all three are present and stopped, and they found a new
etcd cluster. That loses nothing: etcd holds only what Patroni publishes again, and commits do not depend on it.
"""

from __future__ import annotations

import asyncio
import os
import secrets
import shutil
import socket
import subprocess
from pathlib import Path

import msgspec

from lookahead.cluster import programs
from lookahead.cluster.leader_key import call_etcd, encode
from lookahead.cluster.peers import UNREACHABLE, Supervisor
from lookahead.core.config import Config, Node, join_address
from lookahead.core.machine import Process

_PATIENCE_TICKS = 15  # Each lasts as long as a failed health check.


class Member(msgspec.Struct, frozen=True):
    name: str
    state: str
    ticket: str  # New each time it stops, so that it founds at most one cluster with one empty disk.
    founders: tuple[str, ...]  # The tickets that its cluster was founded with. Empty while it is stopped.
    ready: bool  # Its cluster has a quorum.
    process: Process | None = None  # Of its node.


class EtcdNode(Supervisor[Member]):
    replaces = ("etcd",)

    def __init__(self, config: Config, node: Node) -> None:
        super().__init__(config, node, Member)
        self._program = programs.etcd_program()
        self._process: asyncio.subprocess.Process | None = None
        self._own_process = Process.current()
        self._ticket = secrets.token_hex(8)
        self._founders: tuple[str, ...] = ()
        self._ready = False
        self._failed_checks = 0

    async def status(self) -> Member:
        return Member(self.node.name, self.state, self._ticket, self._founders, self._ready, self._own_process)

    async def step(self) -> bool:
        if programs.is_running(self._process):
            await self._check()
        elif self._founders:
            self.say("etcd has ended: see the log")
            await self.stop()
            await asyncio.sleep(1)
        else:
            await self._gate()
        return self._ready

    async def stop(self) -> None:
        await programs.kill(self._process)
        self._ticket, self._founders, self._ready, self._failed_checks = secrets.token_hex(8), (), False, 0

    async def _check(self) -> None:
        try:
            await call_etcd(self.session, [self.node], "kv/range", key=encode("health"))
        except UNREACHABLE:
            self._ready = False
            self.say("no quorum")
            others = self.others()
            self._failed_checks = self._failed_checks + 1 if len(others) == 2 else 0
            alone = not any(other.founders == self._founders or other.ticket in self._founders for other in others)
            if self._failed_checks > (0 if alone else _PATIENCE_TICKS):
                await self.stop()
        else:
            self._ready, self._failed_checks = True, 0
            self.say("voting")

    async def _gate(self) -> None:
        others = self.others()
        everyone = list(self.config.of_role("etcd"))
        if invited := [other for other in others if self._ticket in other.founders]:
            await self._start(invited[0].founders, everyone, "new")
        elif healthy := [other for other in others if other.ready]:
            members = await self._replace_myself(self.config.node(healthy[0].name))
            await self._start(healthy[0].founders, members, "existing")
        elif len(others) == 2 and not any(other.founders for other in others):
            if all(self.node.name < other.name for other in others):
                await self._start((self._ticket, *(other.ticket for other in others)), everyone, "new")
        else:
            self.say(f"waiting for {self.absent() or 'a quorum'}")

    async def _replace_myself(self, through: Node) -> list[Node]:
        url = _peer_url(self.node)
        for member in (await call_etcd(self.session, [through], "cluster/member/list"))["members"]:
            if url in member["peerURLs"]:
                await call_etcd(self.session, [through], "cluster/member/remove", ID=member["ID"])
        added = await call_etcd(self.session, [through], "cluster/member/add", peerURLs=[url])
        urls = {url for member in added["members"] for url in member["peerURLs"]}
        return [node for node in self.config.of_role("etcd") if _peer_url(node) in urls]

    async def _start(self, founders: tuple[str, ...], members: list[Node], state: str) -> None:
        self.say("joining")
        self._founders = founders
        disk = Path(self.node.data, "etcd")
        shutil.rmtree(disk, ignore_errors=True)
        address = str(socket.getaddrinfo(self.node.listen, None)[0][4][0])  # etcd binds only to numbers.
        flags = {
            "name": self.node.name,
            "data-dir": disk,
            "listen-client-urls": f"https://{join_address(address, self.node.ports['client'])}",
            "listen-peer-urls": f"https://{join_address(address, self.node.ports['peer'])}",
            "advertise-client-urls": f"https://{self.node.address('client')}",
            "initial-advertise-peer-urls": _peer_url(self.node),
            "initial-cluster": ",".join(f"{member.name}={_peer_url(member)}" for member in members),
            "initial-cluster-state": state,
            "initial-cluster-token": "".join(founders),
            "strict-reconfig-check": "false",
            "pre-vote": "true",
            "unsafe-no-fsync": "true",  # Its disk is never read again, and a slow one would cost the quorum.
            "heartbeat-interval": 200,
            "election-timeout": 1000,
            "auto-compaction-mode": "revision",
            "auto-compaction-retention": 1000,
            "snapshot-count": 10000,
            "logger": "zap",
            "log-level": "error",
            self._any_source_address_flag(): "true",
        }
        for side in ("", "peer-"):
            flags |= {
                f"{side}client-cert-auth": "true",
                f"{side}trusted-ca-file": self.authority,
                f"{side}cert-file": self.credentials,
                f"{side}key-file": self.credentials,
            }
        environment = {**os.environ, "GOMAXPROCS": "2"}  # It has little to do, and idle Go threads spin.
        arguments = [f"--{flag}={value}" for flag, value in flags.items()]
        self._process = await asyncio.create_subprocess_exec(self._program, *arguments, env=environment)

    def _any_source_address_flag(self) -> str:
        """A peer's certificate shows that it has the secret, whichever address it connects from."""
        flag = "peer-skip-client-san-verification"
        usage = subprocess.run([self._program, "--help"], capture_output=True, text=True)
        return flag if f"  --{flag}" in usage.stdout + usage.stderr else f"experimental-{flag}"


def _peer_url(node: Node) -> str:
    return f"https://{node.address('peer')}"
