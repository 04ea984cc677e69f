"""What guesses may cost a server and the script's own calls, on a virtual clock."""

import asyncio
import time

import pytest
from support.attempts import Attempt, MemoryStore
from support.virtual import run_virtually

from lookahead.calls.hub import Hub
from lookahead.core.messages import Failure, Head, Part


class Server:
    """Stands in for the gateway's connections. It works on `width` requests at a time, for `seconds` each."""

    def __init__(self, seconds, width=10**6, notices_hang_ups=True):
        self._seconds, self._slots, self._notices = seconds, asyncio.Semaphore(width), notices_hang_ups
        self._jobs, self.spent = [], []

    async def _work(self, key):
        async with self._slots:
            began = time.monotonic()
            try:
                await asyncio.sleep(self._seconds)
            finally:
                self.spent.append((key, time.monotonic() - began))

    async def send(self, key, request, *, effect=False, **_):
        self._jobs.append(job := asyncio.create_task(self._work(key)))
        try:
            await asyncio.wait_for(job if self._notices else asyncio.shield(job), request.read_timeout)
        except TimeoutError:
            yield Part(key, 0, b"", True, None, Failure("read_timeout", ""))
        else:
            yield Part(key, 0, b"fine", True, Head(200, "OK", ()))

    async def attempt(self, **options):
        hub = Hub(MemoryStore(), {})
        hub.upstream = self
        script = Attempt(hub, "run", "http://server", **options)
        await script.session.open()
        return script

    async def idle(self):
        await asyncio.wait(self._jobs)

    def release(self, *_):
        pass

    def close(self):
        pass


@pytest.mark.parametrize("seconds", [0.1, 0.15, 0.2, 0.3])
@pytest.mark.parametrize("wanted", [True, False])
def test_guesses_that_clog_a_host_never_time_out_a_needed_call(wanted, seconds):
    async def scenario():
        script = await Server(seconds, width=2, notices_hang_ups=False).attempt()
        keys = [str(n) for n in range(30)]
        script.guess(*keys, timeout=1)
        if not wanted:
            await asyncio.sleep(0.1)
            script.drop(*keys)
        for key in keys if wanted else ["other"]:
            assert (await script.get(key, timeout=1))[-1].failure is None

    run_virtually(scenario())


@pytest.mark.parametrize(("max_waste", "most"), [(None, 4.0), (0.5, 0.75), (0.0, 0.0)])
def test_wrong_guesses_that_claim_to_be_certain_are_cut_off(max_waste, most):
    async def scenario():
        server = Server(0.1)
        script = await server.attempt(max_waste=max_waste)
        for step in range(16):
            wrong = [f"wrong {step} {n}" for n in range(12)]
            script.guess(*wrong)
            await script.get(str(step))
            script.drop(*wrong)
        await server.idle()
        return server.spent

    seconds = {True: 0.0, False: 0.0}
    for key, spent in run_virtually(scenario()):
        seconds[key.startswith("wrong")] += spent
    assert seconds[False] == pytest.approx(1.6) and bool(seconds[True]) == bool(most)
    assert seconds[True] <= most * seconds[False]  # With no limit it would be 12 times as much.
