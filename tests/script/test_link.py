"""A message costs the script the same however many of its threads are waiting."""

import socket
import threading
from collections import Counter, deque

import pytest

from lookahead.core import wire
from lookahead.core.messages import Granted, TrailKept
from lookahead.script import link as links

pytestmark = pytest.mark.quick
WAITERS = 100


@pytest.fixture
def ends(monkeypatch):
    monkeypatch.setattr(links, "_LONGEST_POLL", 600)  # Nobody looks unwoken, so a lost wakeup hangs.
    ours, agents = socket.socketpair()
    with ours, agents:
        link = links.Link(ours.fileno(), pytest.fail, pytest.fail)
        yield link, agents
        link.detach()


@pytest.mark.parametrize("kind", ["keys", "keys, newest first", "the trail"])
def test_a_message_wakes_only_the_thread_that_waits_for_it(ends, kind):
    (link, agent), looks, has_looked, threads = ends, Counter(), threading.Semaphore(0), {}

    def wait(number):
        inbox = link.inboxes[str(number)] = deque()

        def ready():
            looks[number] += 1
            if looks[number] == 1:
                has_looked.release()
            return inbox or link.trail_kept >= number

        link.wait(ready, topic=number if kind == "the trail" else str(number))

    for number in range(1, WAITERS + 1):
        threads[number] = threading.Thread(target=wait, args=[number], daemon=True)
        threads[number].start()
        has_looked.acquire()
    for number in reversed(threads) if "newest" in kind else threads:
        agent.sendall(wire.pack(TrailKept(number) if kind == "the trail" else Granted(str(number))))
        threads[number].join(60)
        assert not threads[number].is_alive()
    assert looks.total() < 10 * WAITERS  # To wake them all would take 10,000 looks.
    assert not (link.waiting or link._listeners or link._followers)
