"""A script waits no longer for a stream's first byte, or its last, than under plain Python. On a virtual clock."""

import asyncio
import time

import pytest
from support.providers import Fleet, Provider
from support.virtual import run_virtually

from lookahead.core.messages import Arrived, Head, Part

pytestmark = pytest.mark.quick

FIRST_BYTE = 0.4


class Streams(Provider):
    """Each stream is longer than the one before, so the script reaches it long after it began and before its end."""

    def length(self, key):
        return 5.0 * (1 + int(key.split()[-1]))

    async def send(self, key, request, *_, **__):
        if self.refuses and key == "run 3":
            self.refuses = False
            yield Part(key, 0, b"", True, Head(429, "", ()))
            return
        await asyncio.sleep(FIRST_BYTE)
        yield Part(key, 0, b"data: {}\n\n", False, Head(200, "OK", (("Content-Type", "text/event-stream"),)))
        await asyncio.sleep(self.length(key) - FIRST_BYTE)
        yield Part(key, 1, b"data: [DONE]\n\n", True)


@pytest.mark.parametrize("refuses", [False, True])
def test_a_streamed_guess_is_not_kept_from_the_script(refuses):
    async def scenario():
        fleet, first_bytes, waits = Fleet(provider), {}, {}
        script = fleet.script("run")

        def hear(message):
            if type(message) is Arrived:
                first_bytes.setdefault(message.part.key, time.monotonic())
            script._hear(message)

        script.session._send = hear
        await script.session.open(fresh=True)
        keys = script.keys(4)
        for key in keys:
            began = time.monotonic()
            await script.ask(key, keys[1:] if key == keys[0] else ())
            waits[key] = first_bytes[key] - began, time.monotonic() - began
        await fleet.close()
        return waits

    provider = Streams(refuses=refuses)
    waits = run_virtually(scenario())
    assert all(first < FIRST_BYTE + 0.05 and last < provider.length(key) + 0.05 for key, (first, last) in waits.items())
    assert sum(last for _, last in waits.values()) < 30


@pytest.mark.parametrize("is_wary", [False, True], ids=["calm", "after a broken stream"])
def test_any_longer_wait_for_a_first_byte_is_kept_off_the_scripts_timers(monkeypatch, is_wary):
    """The server begins at once, so the gateway keeps each guess from the script for longer than it took."""

    async def scenario():
        fleet, waits = Fleet(Streams(refuses=False)), {}
        script = fleet.script("run")

        def hear(message):
            if type(message) is Arrived and (key := message.part.key) not in waits:
                waits[key] = time.monotonic() - began, script.session.delays.answer(f"{key}|0|")
            script._hear(message)

        script.session._send = hear
        await script.session.open(fresh=True)
        keys = "0", "1", "2"
        for key in keys:
            began = time.monotonic()
            await script.ask(key, keys[1:] if key == keys[0] else ())
            if is_wary:
                script.session.stream_failed_at = time.monotonic()
        await fleet.close()
        return waits

    monkeypatch.setitem(globals(), "FIRST_BYTE", 0.01)
    waits = run_virtually(scenario()).values()
    assert max(waited for waited, _ in waits) > (2 if is_wary else 0.2)
    assert all(0 <= waited - excused < 0.07 for waited, excused in waits), waits


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a guess is held for a moment, and no clock can be")
def test_a_script_that_reads_the_clock_sees_no_longer_wait_for_a_first_byte(monkeypatch):
    monkeypatch.setitem(globals(), "FIRST_BYTE", 0.01)
    test_a_streamed_guess_is_not_kept_from_the_script(refuses=False)
