"""Local work in a fork of the test's own process."""

import contextlib
import gc
import os
import signal

from lookahead.shadow.processes import links, offers, seal
from lookahead.shadow.processes.filters import compile_filters


def in_a_worker(work, has_seal=True):
    """Yield what `work(link)` sends from a fork that is set up as a worker is."""
    program = compile_filters().sealed
    reading, writing = os.pipe()
    if not (child := os.fork()):
        try:
            gc.freeze()
            signal.signal(signal.SIGSEGV, signal.SIG_DFL)
            seal.program, offers._MOST_COST = program * has_seal, float("inf")
            offers.watch_this_process()
            seal.prepare()
            work(writing)
        finally:
            os._exit(0)
    os.close(writing)
    try:
        yield from links.receive(reading)
    finally:
        os.close(reading)
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def offering(function, args=("some text",)):
    def work(link):
        offer = offers.Offer(function, args, {})

        def run(compute, own_link):
            with contextlib.suppress(Exception):
                compute()
            links.send(own_link, offer.refusal)

        if offer.refusal or not offer.run_apart(run, link):
            links.send(link, offer.refusal)

    return work
