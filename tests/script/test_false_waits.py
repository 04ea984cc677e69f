"""Time that the script has not chosen to let pass is no wait, and a real wait beside such time still counts."""

from types import SimpleNamespace

import pytest
from shadow.test_reads import SLOW_READ
from support.stalls import STEADY_SHADOW
from support.waves import check_waves

from lookahead.core.identity import Ledger
from lookahead.script import journal as writer
from lookahead.script.ordering import waits


class Machine:
    """A thread's clocks, which move only when a test says so."""

    def __init__(self, monkeypatch):
        self.now, self.ran, self.queued, self.has_blocked, self.queued_in_reading = 100.0, 1.0, 0.0, False, 0.0
        for module in waits, writer:
            monkeypatch.setattr(module, "monotonic", lambda: self.now)
            kernel = SimpleNamespace(cpu_seconds=self._cpu_seconds, clock_gettime=lambda _: self.ran)
            monkeypatch.setattr(module, "proc", kernel)
        monkeypatch.setattr(waits, "origin", SimpleNamespace(other_threads=lambda: 0))
        switches = SimpleNamespace(read=lambda _: (), has_kept_core_since=lambda _: not self.has_blocked)
        monkeypatch.setattr(waits, "brief_waits", switches)
        slow_disk = SimpleNamespace(write=lambda _: None, sync=lambda: (self.block(0.3), self.queue(0.1)))
        link = SimpleNamespace(wait=None)
        self.journal = writer.Journal(link, slow_disk, 0, Ledger(), pytest.fail)
        self.watch = waits.Watch("self", link, self.journal)

    def _cpu_seconds(self, task):
        self.queue(self.queued_in_reading)
        self.queued_in_reading = 0.0
        return self.ran, self.queued

    def queue(self, seconds):
        self.now, self.queued = self.now + seconds, self.queued + seconds

    def block(self, seconds):
        self.now, self.has_blocked = self.now + seconds, True


@pytest.fixture
def machine(monkeypatch):
    return Machine(monkeypatch)


@pytest.mark.quick
def test_losing_the_core_while_the_counts_are_read_is_no_wait(machine):
    machine.queued_in_reading = 0.2
    machine.watch.start()
    machine.block(0.001)
    assert max(machine.watch.stop()) < 0.02


@pytest.mark.quick
def test_time_that_the_host_takes_is_no_work(machine):
    machine.watch.start()
    machine.now += 0.2
    assert max(machine.watch.stop()) < 0.02


@pytest.mark.quick
def test_saving_the_trail_to_a_slow_disk_is_no_wait(machine):
    machine.watch.start()
    machine.journal.save()
    machine.queue(0.1)
    assert max(machine.watch.stop()) < 0.02


@pytest.mark.quick
def test_a_real_wait_beside_a_slow_disk_counts(machine):
    machine.journal.save()
    machine.watch.start()
    machine.journal.save()
    machine.block(0.06)
    assert machine.watch.stop() == pytest.approx((0.06, 0.06))


def test_the_runtimes_own_work_on_a_request_is_no_wait(scripts):
    never_blocked = "has_kept_core_since, has_waited_since = lambda _: True, lambda *_: False"
    scripts.changes = STEADY_SHADOW | {"script.ordering.brief_waits": never_blocked}  # Its time on a core still counts.
    source = """
import time
from lookahead.transport import routes
looked_up = routes.looked_up
def slowly(*args):
    began = time.thread_time()
    while os.getpid() == SCRIPT and time.thread_time() < began + 0.03:
        sum(range(10_000))
    return looked_up(*args)
SCRIPT, routes.looked_up = os.getpid(), slowly
print([slow_read({'model': 'm', 'messages': [n]}) for n in range(6)])
"""
    check_waves(scripts, SLOW_READ + source, [6])
