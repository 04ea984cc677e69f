"""An exception from a signal's handler reaches the script, though the signal lands in a finalizer of the runtime's."""

import pytest

DROPS = """
import _thread, functools, queue, threading
from concurrent.futures import Future

signal.signal(signal.SIGINT, signal.default_int_handler)

class Late(Exception):
    pass

def late(*_):
    print("handled")
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    raise Late

signal.signal(signal.SIGALRM, late)

class Arrives:
    "As this is freed, the signal becomes due. No bytecode runs until the next item of its list is freed too."
    __del__ = staticmethod(functools.partial(_thread.interrupt_main, signal.{signal}))

def client():
    from lookahead.transport.clients import Client
    return Client()

def generator():
    "It stands for one of the runtime's, such as a response's body."
    source = "def body():\\n try: yield\\n finally: len(''), len('')"
    exec(compile(source, client().close.__code__.co_filename, "exec"), names := dict(__name__="lookahead.body"))
    next(body := names["body"]())
    return body

things = [{things}]
try:
    del things
    for _ in range(1000):
        pass
    print("lost")
except (KeyboardInterrupt, Late) as error:
    print(type(error).__name__, error.__context__)
"""
THINGS = [f"{maker}(), Arrives()" for maker in ("queue.Queue", "Future", "client", "generator")]


@pytest.mark.parametrize("things", THINGS)
@pytest.mark.parametrize(
    ("signal", "printed"), [("SIGINT", "KeyboardInterrupt None\n"), ("SIGALRM", "handled\nLate None\n")]
)
def test_a_signal_that_comes_as_an_object_is_freed_is_not_lost(attempts, things, signal, printed):
    attempts.write(DROPS.format(things=things, signal=signal))
    outcome = attempts.run()
    assert (outcome.stdout, outcome.stderr, outcome.code) == (printed, "", 0)


def test_an_event_loop_hears_of_it_once(attempts):
    head = "import asyncio\nloop = asyncio.new_event_loop()\nloop.add_signal_handler(signal.SIGUSR1, print, 'heard')\n"
    tail = "for _ in range(3):\n    loop.run_until_complete(asyncio.sleep(0))"
    attempts.write(head + DROPS.format(things=THINGS[0], signal="SIGUSR1") + tail)
    assert attempts.finish().count("heard") == 1


def test_signals_that_come_together_in_a_finalizer_are_all_handled(attempts):
    attempts.write("""
        import _thread, functools, queue
        heard, numbers = [], [signal.SIGUSR1, signal.SIGUSR2, signal.SIGALRM, signal.SIGTERM]
        for number in numbers:
            signal.signal(number, lambda number, _: heard.append(number))
        due = [staticmethod(functools.partial(_thread.interrupt_main, number)) for number in numbers]
        things = [queue.Queue(), *(type("Arrives", (), dict(__del__=one))() for one in due)]
        del things
        for _ in range(1000):
            pass
        print(*sorted(heard))
    """)
    assert attempts.finish() == "10 12 14 15\n"


def test_the_scripts_own_finalizer_drops_it_as_under_python(attempts):
    attempts.write(DROPS.format(things="type('Own', (), dict(__del__=lambda _: None))(), Arrives()", signal="SIGINT"))
    assert attempts.finish() == attempts.scripts.plain(attempts.path).stdout == "lost\n"
