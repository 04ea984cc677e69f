"""A timer that has run out, with a gateway whose answer takes a wait."""

import threading
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lookahead.core import breaks
from lookahead.core.messages import CALM, Granted, Part
from lookahead.script.boundary import deadlines, slot_waits, stalls
from lookahead.script.boundary.slot_waits import SlotWaits
from lookahead.script.threads.strands import Strand
from lookahead.transport import bridge, places

pytestmark = pytest.mark.quick


def over(link, **more):
    steps = Mock(detached=False, **{"strands.current.return_value": Strand(0)})
    return SimpleNamespace(link=link, is_local=False, may_hold_up=True, steps=steps, **more)


@pytest.fixture(autouse=True)
def _no_break_yet(monkeypatch):
    monkeypatch.setattr(breaks, "ended_at", float("-inf"))


@pytest.fixture(params=[0, 7], ids=["calm", "after a stall"])
def gateway(request, monkeypatch):
    def wait(*_):
        for key, inbox in link.inboxes.items():
            inbox.append(Part(key, 0, b"%f" % request.param, True) if request.param else Granted(key))

    link = Mock(inboxes={}, waiting=[0], wait=wait, slot_waits=SlotWaits({}))
    monkeypatch.setattr(stalls, "_calm", (float("-inf"), 0))
    monkeypatch.setattr(stalls, "_unanswered_at", float("-inf"))
    monkeypatch.setattr(stalls, "_signal", Mock())
    return over(link, owed=request.param, on_timer=Mock())


def test_an_alarm_rings_or_is_set_again_before_the_script_goes_on(gateway):
    (alarm := stalls.Alarm()).set(10, left=-1)
    assert alarm.rings(gateway, None) == (not gateway.owed)
    assert [call.args[1] for call in stalls._signal.setitimer.call_args_list] == [7] * bool(gateway.owed)


def test_a_timeout_goes_off_or_is_set_again_before_its_loop_goes_on(gateway):
    stalls.go_off(gateway, loop := Mock(), 10, bool, act := Mock())
    assert act.called == (not gateway.owed)
    assert [call.args[0] for call in loop.call_later.call_args_list] == [7] * bool(gateway.owed)


def test_a_loop_goes_on_while_the_gateway_is_silent(gateway):
    answer, gateway.link.wait = gateway.link.wait, Mock()
    stalls.go_off(gateway, loop := Mock(), 10, bool, act := Mock())
    assert len(gateway.link.wait.call_args.args) == 2 and not act.called, "its wait has a deadline"
    answer(), loop.call_later.call_args.args[1]()
    assert act.called == (not gateway.owed)


def test_a_spent_deadline_does_not_wait_for_an_earlier_timeout(gateway):
    class Condition:
        def wait(self, timeout):
            waits.append(timeout)
            return timeout > 0

    waits = []
    stalls.hold_threads(gateway, Mock(Condition=Condition, Timer=threading.Timer))
    assert [Condition().wait(seconds) for seconds in (600, -1)] == [True, False]
    assert waits == [600, -1] and not gateway.link.send.called


def test_a_timers_thread_is_not_held(gateway):
    condition = type("Condition", (threading.Condition,), {})
    stalls.hold_threads(gateway, SimpleNamespace(**vars(threading) | {"Condition": condition, "Thread": Mock()}))
    timer = threading.Timer(0.01, act := Mock())
    timer.daemon, timer.finished._cond = True, condition()
    timer.start(), timer.join(60)
    assert act.called and gateway.on_timer.called and not gateway.link.send.called


def test_any_wait_beside_a_call_is_drawn_out_by_the_time_that_it_is_owed():
    def wait(*_):
        for key, inbox in link.inboxes.items():
            inbox.append(Part(key, 0, b"7", True))

    link = Mock(inboxes={}, waiting=[0], wait=wait, slot_waits=SlotWaits({}))  # Another thread has a call in flight.
    assert stalls.outwait(over(link), 1e5, lambda more: more == 7)


OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")


@pytest.mark.parametrize(
    ("keys", "is_own", "has_command"),
    [
        pytest.param(["read"], True, True, id="a read"),
        pytest.param(["effect.ended", "read"], True, False, id="a read after a side effect"),
        pytest.param(["effect.ended"], True, False, id="an ended side effect"),
        pytest.param(["effect.open"], True, False, id="a side effect"),
        pytest.param(["read"], False, False, id="its maker only sleeps"),
        pytest.param(["effect.ended", "read"], True, True, id="beside a command", marks=OPEN),
    ],
)
def test_a_timers_thread_is_owed_a_stall_that_has_held_up_its_makers_calls(monkeypatch, keys, is_own, has_command):
    def wait(_, until):
        patience.append(until)
        for key, inbox in link.inboxes.items():
            inbox.append(Part(key, 0, b"0" if key.startswith(f"{CALM}0.") else b"7", True))

    monkeypatch.setattr(stalls, "_calm", (float("-inf"), 0))
    monkeypatch.setattr(stalls.awaited, "by_strand", lambda _: [])
    monkeypatch.setattr(stalls, "has_children", lambda: has_command)
    link, patience = Mock(inboxes={}, waiting=[0], wait=wait, slot_waits=SlotWaits({"read", "effect.open"})), []
    gateway, maker, worker = over(link), Strand(0), Strand(1)
    gateway.steps.strands.of.return_value.maker.return_value, worker.lineage = maker, (0,)
    for key in keys:
        link.slot_waits.begin(maker if is_own else worker, key)
    assert stalls._owed_to_thread(gateway, threading.Timer(10, print), 10, 0.0) == 7
    assert (patience != [None]) == ("effect.open" in keys), "beside a side effect it does not wait out a stall"


@pytest.mark.parametrize(
    ("left_at", "through_stalls"),
    [(float("inf"), True), (116.0, True), (116.0, False)],
    ids=["still waiting", "sent", "a threading.Timer that may be timing something else"],
)
def test_a_timer_leaves_out_a_stall_and_then_a_wait_for_a_slot(monkeypatch, left_at, through_stalls):
    """It is set for 4 s at 100. A new gateway hears of its call at 110, and the server never answers."""

    def wait(*_):
        clock[0] = now = max(clock[0], 110.0)
        ages = now - 110, now - left_at if now >= left_at else float("-inf"), float("-inf")
        for key, inbox in link.inboxes.items():
            inbox.append(Part(key, 0, b"%f\ncall %f %f %f" % (max(0, 114 - now) * through_stalls, *ages), True))

    def time_owed():
        if through_stalls:
            return stalls.time_owed(gateway, 4, 100.0, None)
        timer = stalls.Timer(gateway, 4, 100.0, gateway.steps.strands.current(), None, through_stalls=False)
        wait()
        return timer.close()

    clock = [100.0]
    for module in stalls, slot_waits:
        monkeypatch.setattr(module, "monotonic", lambda: clock[0])
    monkeypatch.setattr(stalls, "_calm", (float("-inf"), 0))
    gateway = over(link := Mock(inboxes={}, waiting=[0], wait=wait, slot_waits=SlotWaits({"call"})))
    link.slot_waits.begin(gateway.steps.strands.current(), "call")
    clock[0] += 4
    while clock[0] < 200 and (owed := time_owed()):
        clock[0] += owed
    assert clock[0] == pytest.approx(left_at + 4, abs=0.1) if left_at < 200 else clock[0] >= 200


def test_aiohttps_total_leaves_out_the_waits_at_an_earlier_gateway_too(monkeypatch):
    (watch := places.Watch()).own.append(SimpleNamespace(key="call"))
    monkeypatch.setattr(bridge, "delay_of", lambda *_: 4.0)
    breaks.ended_at = watch.began + 8
    assert watch.delay() == pytest.approx(12)


@pytest.mark.parametrize(("limit", "parks"), [(0, False), (5, True)])
def test_no_stall_takes_a_reading_back_to_before_an_earlier_one(monkeypatch, limit, parks):
    """The stall and a call's wait may both cover all 10 s, and the judging takes another second."""

    def read():
        watcher.check(round((now := clock[0]) * 1e9), 0.0, False)
        return now

    def script(time):
        began = time.time()
        clock[0] += 10
        print(time.time() > began + limit)

    def judge_slowly(*args):
        clock[0] += 1
        judge(*args)

    clock, link = [100.0], Mock(inboxes={}, waiting=[0], slot_waits=SlotWaits({}))
    (gateway := over(link)).steps.configure_mock(quiet=nullcontext(), settled={})
    judge = (watcher := deadlines.Deadlines(gateway))._judge
    watcher._judge, watcher._ask = judge_slowly, lambda seconds, _: seconds
    monkeypatch.setattr(deadlines, "monotonic", lambda: clock[0])
    read.__code__ = read.__code__.replace(co_filename=deadlines.__file__)  # It stands for the runtime's clock.
    script(SimpleNamespace(time=read))
    assert gateway.steps.park.called == parks
