"""A frozen copy of the script, which forks a pass whenever the agent asks for one.

It never runs the script's code. It keeps what passes would otherwise each work out again: results, compiled
functions and imported libraries.
"""

from __future__ import annotations

import contextlib
import gc
import importlib
import os
import pickle
import signal
import sys
from collections.abc import Iterator
from typing import Any

from lookahead.core import closed, marks, wire
from lookahead.core.identity import fences_of
from lookahead.shadow import one_pass, outside, routines, sandbox
from lookahead.shadow.calls import call_back
from lookahead.shadow.fork import Scene, connect, reopen
from lookahead.shadow.protocol import Computed, Failed, Filters, Joined, RunClosed, Step, StopClosed
from lookahead.shadow.resume import remainder
from lookahead.shadow.state import S, cpu_time
from lookahead.shadow.tools import ShadowRuntime


def serve(address: str, scene: Scene, reading: dict[int, int], megabytes: float) -> None:
    gc.disable()
    sys.settrace(None)
    sys.setprofile(None)
    sys.dont_write_bytecode = True
    sys.setrecursionlimit(10_000)
    link = connect(address, Joined("snapshot", cpu_time(), megabytes))
    messages = _messages(link)
    filters: Filters = next(messages)
    try:
        sandbox.confine_snapshot()
        sandbox.load(filters.snapshot)
    except OSError as error:
        return one_pass.send(link, Failed(f"the sandbox is not available ({error})", for_good=True))
    S.ledger, S.effects, S.in_flight, S.replaying = scene.ledger, scene.effects, scene.key, True
    if scene.key and scene.key.startswith("effect."):
        S.in_flight = None
    try:
        rest = remainder(sys._getframe())
    except Exception as error:
        return one_pass.send(link, Failed(f"the shadow cannot start here ({one_pass.describe(error)})", for_good=False))
    marks.runtime = ShadowRuntime(scene.routes, call_back)
    outside.model_loaded_libraries()
    sys.addaudithook(outside.audit)
    routines.compiled.clear()

    children: dict[int, str] = {}
    try:
        for message in messages:
            _reap(children, os.WNOHANG)
            if type(message) is StopClosed:
                _kill({pid: key for pid, key in children.items() if key == message.key})
                continue
            if type(message) is Step:
                _learn(message)
            role = "pass" if type(message) is Step else message.key
            own = connect(address, Joined(role, cpu_time()))
            if child := sandbox.fork():
                children[child] = role
                os.close(own)
                continue
            try:
                os.close(link)
                if type(message) is RunClosed:
                    _run_closed(message, own, filters)
                else:
                    for fd, offset in reading.items():
                        reopen(fd, offset)
                    sandbox.load(filters.passes)
                    one_pass.run(rest, message, own)
            finally:
                os._exit(0)
    finally:
        _kill(children)
        _reap(children, 0)


def _messages(link: int) -> Iterator[Any]:
    reader = wire.reader()
    while data := os.read(link, 1 << 18):
        reader.feed(data)
        yield from reader


def _learn(step: Step) -> None:
    S.facts.absorb(step.facts)
    for name in step.modules:
        with contextlib.suppress(BaseException):
            importlib.import_module(name)
    for name, data in step.facts.values.items():
        with contextlib.suppress(BaseException):
            if data and b"__main__" not in data:  # Loading the script's own classes might run its code.
                S.objects[name] = pickle.loads(data)
    routines.warm(step.functions)


def _run_closed(order: RunClosed, link: int, filters: Filters) -> None:
    marks.runtime = None
    sandbox.load(filters.closed)
    one_pass.send(link, Computed(order.key, closed.run_packed(order.call, fences_of(order.key)[0]), 0.0))


def _kill(children: dict[int, str]) -> None:
    for pid in children:
        os.kill(pid, signal.SIGKILL)


def _reap(children: dict[int, str], how: int) -> None:
    while children and (pid := os.waitpid(-1, how)[0]):
        children.pop(pid, None)
