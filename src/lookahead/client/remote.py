"""The runs of a cluster."""

from __future__ import annotations

import os
from collections.abc import Collection, Iterator, Sequence
from typing import TYPE_CHECKING, Any, cast

from lookahead.client.backend import Origin
from lookahead.client.folder import Shipment
from lookahead.client.gateways import Gateways
from lookahead.client.token_gateways import TokenGateways
from lookahead.core import bundle, wire
from lookahead.core.api import Answer, NoBundle
from lookahead.core.config import Config, Quota
from lookahead.core.job import Job
from lookahead.core.login import Login
from lookahead.core.messages import Output
from lookahead.store.base import Kind, Row, Run

if TYPE_CHECKING:
    from lookahead.client.remote_batches import RemoteBatches
    from lookahead.store.batches import BatchStatus
    from lookahead.store.record import Record


class Remote:
    def __init__(self, config: Config | Login) -> None:
        self.config = config
        self._gateways = TokenGateways(config) if isinstance(config, Login) else Gateways(config)

    def folder_salt(self) -> bytes:
        if isinstance(self.config, Config):
            return self.config.folder_salt()
        return cast(TokenGateways, self._gateways).welcome().salt

    def _quotas(self) -> dict[str, Quota]:
        if isinstance(self.config, Config):
            return self.config.quotas
        quotas = cast(TokenGateways, self._gateways).welcome().quotas
        return {name: wire.fit(Quota, fields) for name, fields in quotas.items()}

    def prices(self) -> str:
        return cast(str, self._gateways.ask("prices", ""))

    def keys(self) -> dict[str, float]:
        return cast("dict[str, float]", self._gateways.ask("keys", ""))

    def usage(self, team: str, since: str, by: tuple[str, ...]) -> dict[str, Any]:
        return cast("dict[str, Any]", self._gateways.ask("usage", team, since, by))

    def set_key(self, name: str, value: str | None) -> None:
        self._gateways.ask("set_key", name, value, self._now())

    def batches(self) -> RemoteBatches:
        from lookahead.client.remote_batches import RemoteBatches

        return RemoteBatches(self._gateways)

    def submit(self, run: str, job: Job, env: dict[str, str], shipment: Shipment) -> None:
        try:
            self._submit(run, job, env)
        except NoBundle:
            shipment.upload(self._gateways.ask)
            self._submit(run, job, env)

    def _submit(self, run: str, job: Job, env: dict[str, str]) -> None:
        base = 0  # That of an id which no deleted run has had. A gateway answers with the right one otherwise.
        while base is not None:
            base = self._gateways.ask("submit", run, job, env, base)

    def runs(self, limit: int, state: str | None) -> Sequence[Run]:
        return cast("Sequence[Run]", self._gateways.ask("runs", limit, state))

    def run(self, run: str) -> Run:
        return cast(Run, self._gateways.ask("run", run))

    def record(self, run: str, kinds: Collection[Kind]) -> Record:
        from lookahead.store.record import Record

        *rows, _ = self._gateways.stream("rows", lambda: (run, tuple(map(int, kinds))))
        return Record(
            {row[:3]: Row(*row[: len(Row._fields)]) for row in rows}.values()
        )  # A second gateway starts from the first row.

    def checkout(self, run: str, folder: str) -> Origin:
        job, data = self._gateways.ask("checkout", run)
        if os.path.isdir(folder):
            os.rmdir(folder)
        entries, parts = bundle.read_with_parts(data, job.bundle)
        bundle.unpack(entries, folder, (bundle.read(self._gateways.ask("part", run, part), part) for part in parts))
        return Origin(os.path.join(folder, job.script), job.args, job.settings(run, self._quotas()))

    def follow(self, run: str, is_final: bool = False) -> Iterator[Output | Run]:
        seen, base = {1: 0, 2: 0}, [-1]
        for item in self._gateways.stream("follow", lambda: (run, (seen[1], seen[2]), *base, True, is_final)):
            if type(item) is int:
                base[0] = item
            elif type(item) is Answer:
                yield item.value
            elif data := item.data[max(0, seen[item.stream] - item.offset) :]:
                seen[item.stream] = item.offset + len(item.data)
                yield Output(item.stream, seen[item.stream] - len(data), data)

    def was_settled(self, run: str) -> bool:
        return len([*self._gateways.stream("rows", lambda: (run, (int(Kind.SETTLED),)))]) > 1  # The last is no row.

    def pack(self, run: str, key: str) -> bytes:
        return cast(bytes, self._gateways.ask("pack", run, key))

    def pieces(self, run: str, attempt: int, start: int, stop: int) -> Iterator[bytes]:
        """Of the files that a run kept. A second gateway goes on where the first broke off."""
        numbers = [start, stop]
        for piece in self._gateways.stream("pieces", lambda: (run, attempt, *numbers)):
            if type(piece) is not Answer:
                numbers[0] += 1
                yield piece

    def cancel(self, run: str, force: bool = False) -> None:
        self._gateways.ask("cancel", run, self.run(run).turn, force)

    def cancel_all(self, state: str | None, submitter: str | None, script: str | None, force: bool) -> Sequence[str]:
        cancelled = self._gateways.ask("cancel_all", state, submitter, script, self._now(), *[True] * force)
        return cast("Sequence[str]", cancelled)

    def delete(self, run: str) -> None:
        self._gateways.ask("delete", run, self.run(run).turn)

    def prune(self, seconds: float, states: Sequence[str], submitter: str | None, dry: bool) -> dict[str, int]:
        return cast("dict[str, int]", self._gateways.ask("prune", seconds, tuple(states), submitter, dry, self._now()))

    def place(self, run: str) -> int | None:
        return cast("int | None", self._gateways.ask("place", run))

    def resume(self, run: Run, entry: bytes | None, force: bool = False) -> None:
        self._gateways.ask("resume", run.id, run.epoch, entry, force, run.turn, os.urandom(16))

    def retry(self, run: str, code: Shipment | None, env: dict[str, str], may_repeat: bool, waits: bool) -> str:
        return cast(str, self._ask_with_code(code, "retry", (run,), (env, may_repeat, waits)))

    def change_batch(self, batch: BatchStatus, code: Shipment | None, env: dict[str, str]) -> None:
        self._ask_with_code(code, "change_batch", (batch.name, batch.ticket, batch.turn), (env,))

    def _ask_with_code(
        self, code: Shipment | None, name: str, first: tuple[object, ...], last: tuple[object, ...]
    ) -> object:
        """Ask with a job that stands for this code between the other arguments. The code is uploaded if need be."""
        job = code and Job(code.hash, code.script, code=code.code, project=code.project, search_path=code.search_path)
        job = job._replace(content=code.content, left_out=code.left_out) if job and code else None
        try:
            return self._gateways.ask(name, *first, job, *last)
        except NoBundle:
            if code is None:
                raise
            code.upload(self._gateways.ask)
            return self._gateways.ask(name, *first, job, *last)

    def _now(self) -> float:
        return cast(float, self._gateways.ask("now", ""))
