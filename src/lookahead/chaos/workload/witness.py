"""Tools for the simulators that write down every result at the moment the script receives it.

Environment: WITNESS_URL (the simulators), WITNESS_RUN (the run's name in their log), WITNESS_TRACES (a folder that
gets one file for each attempt), WITNESS_DATABASE (a PostgreSQL connection string), and WITNESS_REPLAY (a trace to
answer from, in order, with no server).
"""

import json
import os
import posix
import random
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from typing import Any

from lookahead import call_id, tool

URL, RUN = os.environ.get("WITNESS_URL", ""), os.environ.get("WITNESS_RUN", "")

if "WITNESS_REPLAY" in os.environ:
    with open(os.environ["WITNESS_REPLAY"]) as _file:
        _replay = [json.loads(line) for line in _file][::-1]
    _trace = None
    time.sleep = lambda seconds: None
else:
    os.makedirs(os.environ["WITNESS_TRACES"], exist_ok=True)
    _name = f"{RUN}@{os.uname().nodename}-{os.getpid()}.jsonl"
    # The runtime must not see this file. It would wait for the store, and hide a result given before it was saved.
    _fd = posix.open(os.path.join(os.environ["WITNESS_TRACES"], _name), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    _trace = open(_fd, "w", buffering=1)  # noqa: SIM115
    print(json.dumps({"attempt": RUN}), file=_trace)

_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Rejected(Exception):
    """Raised inside a tool, because of what the model said."""


def send(path: str, body: dict[str, Any]) -> tuple[int, bytes]:
    headers = {"Authorization": f"Bearer {RUN}", "Content-Type": "application/json"}
    try:
        with _opener.open(urllib.request.Request(URL + path, json.dumps(body).encode(), headers), timeout=600) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def _post(path: str, body: dict[str, Any]) -> Any:
    status, data = send(path, body)
    while status in (429, 503, 529):
        time.sleep(0.05)
        status, data = send(path, body)
    return json.loads(data)


def _chat(prompt: str, reply: str) -> Any:
    messages = [{"role": "system", "content": f"Reply as: {reply}"}, {"role": "user", "content": prompt}]
    answer = _post("/v1/chat/completions", {"model": "sim", "messages": messages, "temperature": 1})
    return answer["choices"][0]["message"]["content"]


@tool(prefetch=True, quota="model")
def _ask(prompt: str, reply: str) -> Any:
    return _chat(prompt, reply)


@tool(prefetch=True, quota="model")
def _insist(prompt: str, reply: str) -> Any:
    answer = _chat(prompt, reply)
    if answer.startswith("no"):
        raise Rejected(answer)
    return answer


@tool(prefetch=True, reads=lambda path: f"workspace/{path}")
def _read_file(path: str) -> Any:
    return _post("/tools/read_file", {"path": path})


@tool(writes=lambda path, text: f"workspace/{path}")
def _write_file(path: str, text: str) -> Any:
    return _post("/tools/write_file", {"path": path, "text": text, "id": call_id()})


@tool(writes="outbox")
def _notify(text: str) -> Any:
    return _post("/tools/notify", {"text": text, "id": call_id()})


@tool
def _publish(path: str, text: str) -> Any:
    written = _post("/tools/write_file", {"path": path, "text": text, "id": call_id()})
    _post("/tools/notify", {"text": text, "id": call_id()})
    return written


def _local() -> str:
    return f"{random.random()}/{uuid.uuid4()}/{time.time()}"


def _cue() -> str:
    path = os.path.join(os.environ["WITNESS_TRACES"], f"{RUN}.cue")
    while not os.path.islink(path):
        time.sleep(0.05)
    return os.readlink(path)


def _witnessed(name: str, function: Callable[..., Any], once: bool = False, **args: Any) -> Any:
    if _trace is None:
        saved = _replay.pop()
        if (saved["tool"], saved["args"]) != (name, args):
            raise SystemExit(f"plain Python calls {name} {args} where the run called {saved['tool']} {saved['args']}")
        result, raised = saved["result"], saved["raised"]
    else:
        try:
            result, raised = function(**args), False
        except Rejected as error:
            result, raised = str(error), True
        print(json.dumps({"tool": name, "args": args, "result": result, "raised": raised, "once": once}), file=_trace)
    if raised:
        raise Rejected(result)
    return result


def ask(prompt: str, reply: str = "<words 2>", once: bool = False) -> Any:
    """A truly random model call. `once` states that no path through the script asks this prompt twice."""
    return _witnessed("ask", _ask, once, prompt=prompt, reply=reply)


def insist(prompt: str) -> Any:
    """A model call whose body raises `Rejected` about one time in three."""
    return _witnessed("ask", _insist, prompt=prompt, reply="<pick ok=2 no=1> <words 1>")


def ask_on(pool: Any, prompt: str) -> Callable[[], Any]:
    """Start a model call on a pool of threads. The function that this gives waits for its answer."""
    future = _trace and pool.submit(_ask, prompt, "<words 2>")
    return lambda: _witnessed("ask", lambda **_: future.result(), prompt=prompt, reply="<words 2>")  # type: ignore[union-attr]


def streamed(call: Callable[[str, str], Iterator[str]], prompt: str, reply: str) -> Iterator[str]:
    """The pieces of a model's answer. Only their sum is written down, so plain Python gets it in one."""
    pieces = []
    for piece in call(prompt, reply) if _trace else ():
        pieces.append(piece)
        yield piece
    whole = _witnessed("ask", lambda **_: "".join(pieces), True, prompt=prompt, reply=reply)
    if not _trace:
        yield whole


def in_database(name: str, call: Callable[..., Any], is_kept: bool = True, **args: Any) -> Any:
    """Not a tool: a call of a database's driver, which plain Python leaves out."""
    return _witnessed(name, call, **args) if is_kept else _trace and call(**args)


def read_file(path: str) -> Any:
    return _witnessed("read_file", _read_file, path=path)


def write_file(path: str, text: str) -> Any:
    return _witnessed("write_file", _write_file, path=path, text=text)


def notify(text: str) -> Any:
    return _witnessed("notify", _notify, text=text)


def publish(path: str, text: str) -> Any:
    """One side effect made of two requests."""
    return _witnessed("publish", _publish, path=path, text=text)


def local() -> Any:
    """Not a tool: a text made from `random`, `uuid4` and the clock."""
    return _witnessed("local", _local)


def cue() -> Any:
    """Not a tool: waits for a link among the traces, and gives the name in it, which nothing can know sooner."""
    return _witnessed("local", _cue)
