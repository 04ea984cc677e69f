"""Drives gateway sessions directly: a store in memory, and a stand-in for a script with its agent."""

import asyncio
import json
from collections import defaultdict

from lookahead.calls.session import Session
from lookahead.calls.waste import Cost
from lookahead.core.messages import Arrived, Call, Guess, Kept, Need, Plan, Request
from lookahead.store.base import UNFENCED, Kind
from lookahead.store.record import Record
from support.waiting import until


class MemoryStore:
    def __init__(self):
        self.saved = defaultdict(dict)
        self.epochs, self.endings = defaultdict(int), {}
        self.open = asyncio.Event()
        self.open.set()
        self.errors = 0  # This many writes to come will be made, and then reported as failed.

    async def write(self, batches):
        await self.open.wait()
        fenced = [(batch.run, batch.epoch) for batch in batches if batch.epoch != self.epochs[batch.run]]
        for batch in batches:
            rows, owner = self.saved[batch.run], (batch.run, batch.epoch) not in fenced
            for name in [name for name in rows if owner and name[0] == Kind.RESULT and name[1] in batch.forget]:
                del rows[name]
            for row in batch.rows:
                if owner or row.kind in UNFENCED:
                    rows.setdefault(row[:3], row)
            if owner and batch.ending:
                self.endings[batch.run] = batch.ending
        await asyncio.sleep(0.001)
        if self.errors:
            self.errors -= 1
            raise ConnectionError("the store went away")
        return fenced

    async def rows(self, run, kinds=tuple(Kind)):
        return [row for row in self.saved[run].values() if row.kind in kinds]

    def record(self, run):
        return Record(self.saved[run].values())


class Attempt:
    def __init__(self, hub, run, url, **options):
        hub.store.epochs[run] += 1
        self.run, self.url, self.heard = run, url, []
        self.arrived, self.kept = defaultdict(list), {}
        self.session = Session(hub, run, hub.store.epochs[run], self._hear, **options)
        self.tell = self.session.receive

    def _hear(self, message):
        self.heard.append(message)
        if type(message) is Arrived:
            assert message.part.number == len(self.arrived[message.part.key]), "each part comes once, in order"
            self.arrived[message.part.key].append(message.part)
        elif type(message) is Kept:
            self.kept[message.key] = message.number

    def request(self, key, effect=False, timeout=None, stream=False, reply="<words 40>", document=None):
        """A model call whose prompt is the key, or a notification with the key as its text."""
        messages = [{"role": "system", "content": f"Reply as: {reply}"}, {"role": "user", "content": key}]
        if document:
            messages.insert(1, {"role": "user", "content": document, "cache_control": {"type": "ephemeral"}})
        body = {"channel": "c", "text": key} if effect else {"messages": messages, "temperature": 1, "stream": stream}
        url = self.url + ("/tools/notify" if effect else "/v1/chat/completions")
        headers = (("Authorization", f"Bearer {self.run}"), ("Content-Type", "application/json"))
        return Request("POST", url, headers, json.dumps(body).encode(), read_timeout=timeout)

    def guess(self, *keys, odds=1.0, **options):
        call = Call("ask", "model", "script.py:1")
        self.tell(Plan(tuple(Guess(key, call, self.request(key, **options), odds) for key in keys), {}, ()))

    def earn(self, calls):
        """As if the script had used so many slow calls, which lets it guess as many."""
        for _ in range(2 * calls):
            self.session.waste("model").recall(Cost(60.0), was_used=True)

    def drop(self, *keys):
        self.tell(Plan((), {}, keys))

    def need(self, key, effect=False, own=False, **options):
        call = Call("notify", None, "script.py:2") if effect else Call("ask", "model", "script.py:1")
        self.tell(Need(key, call, None if own else self.request(key, effect, **options), effect))

    def has(self, key):
        parts = self.arrived.get(key)
        return bool(parts) and parts[-1].last and self.kept.get(key) == parts[-1].number

    async def result(self, key):
        await until(lambda: self.has(key))
        return self.arrived[key]

    async def get(self, key, **options):
        self.need(key, **options)
        return await self.result(key)

    async def hears(self, kind):
        await until(lambda: any(type(message) is kind for message in self.heard))
        return next(message for message in self.heard if type(message) is kind)
