"""Every operation and route of a gateway, as each kind of caller meets it.

Whatever `gateway.front.access` opens to teams needs a line in one of the tables here.
"""

import inspect
import re
import time
from types import SimpleNamespace
from unittest.mock import MagicMock
from urllib.parse import quote

import pytest
from support.teams import Team, ask
from support.waiting import wait_until

from lookahead import Client
from lookahead.core import wire
from lookahead.core.api import PREFIX
from lookahead.core.config import load
from lookahead.core.job import Job
from lookahead.gateway.front import access, api
from lookahead.store.base import Kind
from lookahead.web import app as web_app

MARK = "crimson"  # It is in the script's name and in all that the owner's runs hold.
SCRIPT = f"""
import sys, time
print("{MARK}", flush=True)
print("{MARK}", file=sys.stderr)
open("{MARK}.txt", "w").write("{MARK}")
open("made.txt", "w").write("{MARK}")
time.sleep(3600 * (sys.argv[1] == "waits"))
sys.exit(sys.argv[1] == "fails")
"""
NAMES = "done", "live", "stopped"  # The owner has a run and a batch of each name.
RUN, BATCH = "/v1/runs/{run}", "/v1/batches/{batch}"

# Each value makes a request from a name and the owner's `facts`: the arguments of an operation, or options for httpx.
READS = {  # The owner's answer has the mark.
    "run": lambda name, facts: (name,),
    "follow": lambda name, facts: (name, (0, 0)),
    "rows": lambda name, facts: (name, tuple(map(int, Kind))),
    "checkout": lambda name, facts: (name,),
    "runs": lambda name, facts: (100, None),
    "batch": lambda name, facts: (name,),
    "batches": lambda name, facts: (100,),
    "results": lambda name, facts: (name, facts.ticket, 0, ("succeeded",), True),
    "keys": lambda name, facts: ("",),
    "GET /runs": lambda name, facts: {"params": {"q": name}},
    "GET /run": lambda name, facts: {"params": {"id": name}},
    "GET /batch": lambda name, facts: {"params": {"name": name}},
    **dict.fromkeys(["GET /", "GET /batches", "GET /failures", "GET /v1/runs", "GET /v1/batches"], lambda *_: {}),
    **{f"GET {RUN}{rest}": lambda *_: {} for rest in ("", "/stdout", "/stderr", "/files", "/files/{path}")},
    **{f"GET {BATCH}{rest}": lambda *_: {} for rest in ("", "/results")},
}
OTHERS = {
    "hello": lambda name, facts: ("",),
    "prices": lambda name, facts: ("",),
    "now": lambda name, facts: ("",),
    "upload": lambda name, facts: (facts.job.bundle, b""),
    "submit": lambda name, facts: (name, facts.job, {}),
    "pieces": lambda name, facts: (name, 1, 0, 1),
    "pack": lambda name, facts: (name, "0" * 32),
    "part": lambda name, facts: (name, facts.job.bundle),
    "place": lambda name, facts: (name,),
    "cancel": lambda name, facts: (name,),
    "cancel_all": lambda name, facts: (None, None, None),
    "delete": lambda name, facts: (name,),
    "prune": lambda name, facts: (0.0, ("finished",), None, False),
    "resume": lambda name, facts: (name, facts.epoch, None),
    "retry": lambda name, facts: (name, None, {}, False, False),
    "open_batch": lambda name, facts: (name, facts.job, {}, "", 1, 1, None),
    "add_rows": lambda name, facts: (name, facts.ticket, 0, (("1", {}),)),
    "change_batch": lambda name, facts: (name, facts.ticket, 0, None, {"A": "b"}),
    **{f"{verb}_batch": lambda name, facts: (name, facts.ticket, 0) for verb in ("cancel", "resume", "delete")},
    "set_key": lambda name, facts: (MARK, None, time.time()),
    "GET /calls": lambda name, facts: {"params": {"id": name}},
    "usage": lambda name, facts: ("red", "", ("script",)),  # With model calls, see test_budgets.py.
    **dict.fromkeys(["GET /usage", "GET /metrics", "GET /v1/usage"], lambda *_: {}),
    "GET /v1/openapi.json": lambda *_: {},
    "POST /v1/runs": lambda name, facts: {"json": {"id": name}},  # With code, see test_teams.py.
    "POST /v1/batches": lambda name, facts: {"json": {"name": name, "rows": [1]}},
    f"POST {RUN}/settle": lambda *_: {"json": {"done": False}},
    **{f"POST {path}/{verb}": lambda *_: {} for path in (RUN, BATCH) for verb in ("cancel", "resume", "retry")},
    **{f"DELETE {path}": lambda *_: {"params": {"force": "true"}} for path in (RUN, BATCH)},
}


@pytest.fixture(scope="module")
def world(cluster, tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LOOKAHEAD_STATE", str(tmp_path_factory.mktemp("state")))
        (script := tmp_path_factory.mktemp("script") / f"{MARK}.py").write_text(SCRIPT)
        client = (owner := Team(cluster, "red")).client
        shipment = client.pack(script)
        client.set_key(MARK, "value")
        for name, rows in zip(NAMES, (["ends", "fails"], ["waits"], ["waits"]), strict=True):
            client.submit(shipment, rows[:1], run_id=name)
            client.submit_batch(shipment, each=rows, name=name)
        assert (client.run(shipment, ["fails"]).code, client.wait("done").code) == (1, 0)
        client.wait_batch("done")
        wait_until(lambda: [run.starts for run in client.list(state="running")] == [1] * 4, 120)
        client.cancel("stopped")
        client.cancel_batch("stopped")
        job = Job(shipment.hash, shipment.script, ("ends",), code=shipment.code, team="red")
        facts = {
            name: SimpleNamespace(job=job, ticket=client.batch(name).ticket, epoch=client.show(name).epoch)
            for name in NAMES
        }
        # The stranger's name begins the owner's.
        yield SimpleNamespace(owner=owner, stranger=Team(cluster, "re"), facts=facts, operator=Client(cluster.config))


def send(url, credential, entry, name="x", request=None):
    if " " not in entry:
        return ask(url + PREFIX + entry, credential, "POST", content=wire.pack(request))
    method, path = entry.split()
    path = re.sub(r"\{\w+\}", quote(name, safe=""), path.replace("{path}", "made.txt"))
    return ask(url + path, credential, method, **request or {})


def everything(world):
    runs = [(run.id, run.state, run.turn) for run in world.operator.list(1000)]
    batches = [(batch.name, batch.state, batch.turn, batch.max_live) for batch in world.operator.batches()]
    return sorted(runs), batches, world.owner.client.keys()


@pytest.mark.quick
def test_all_that_is_open_to_teams_is_in_the_tables():
    assert READS.keys() | OTHERS.keys() == access.FOR_TEAMS


def test_all_else_is_closed(cluster, world, monkeypatch, tmp_path):
    config = load(cluster.config)
    monkeypatch.setattr(web_app, "open_session", MagicMock())
    app = api.make_app(desk := MagicMock(), config)
    web_app.mounter(config, config.node("gateway1")._replace(data=str(tmp_path)))(app, desk)
    entries = {name for name, _ in inspect.getmembers(api.Operations, inspect.isasyncgenfunction)}
    entries |= {*map(access.entry_of, app.router.routes())} - {"* /api/{rest}"}
    assert entries > access.PUBLIC | access.FOR_TEAMS | access.FOR_RUNNERS

    runner, revoked = cluster.command("token", "create", "--runner", "--team=red").strip(), Team(cluster, "red").token
    cluster.command("token", "revoke", revoked)
    url, closed = world.owner.url, entries - access.PUBLIC
    for credential in None, revoked, world.owner.token[:-1]:
        assert {entry: send(url, credential, entry).status_code for entry in closed} == dict.fromkeys(closed, 401)
    for credential, barred in (world.owner.token, closed - access.FOR_TEAMS), (runner, closed - access.FOR_RUNNERS):
        assert {entry: send(url, credential, entry).status_code for entry in barred} == dict.fromkeys(barred, 403)


@pytest.mark.parametrize("entry", READS)
def test_a_team_reads_its_own_under_its_own_names(world, entry):
    answer = send(world.owner.url, world.owner.token, entry, "done", READS[entry]("done", world.facts["done"]))
    assert MARK.encode() in answer.content and not re.search(b"team(:|%3A)red", answer.content)


@pytest.mark.parametrize("entry", READS | OTHERS)
def test_a_team_neither_sees_nor_changes_what_is_anothers(world, entry):
    def answer_to(name, facts):
        answer = send(world.stranger.url, world.stranger.token, entry, name, (READS | OTHERS)[entry](name, facts))
        assert answer.status_code in ((200, 400, 404) if " " in entry else (200,))
        assert MARK.encode() not in answer.content
        content = answer.content.lstrip(wire.pack(None))  # A slow answer follows some pulses.
        return answer.status_code, content.replace(name.encode(), b"NAME")

    before = everything(world)
    for name, facts in world.facts.items():
        for spelling in name, f"team:red/{name}":
            answer = answer_to(spelling, facts)
            if entry in access.NAMING_OPERATIONS or "{" in entry:
                assert answer == answer_to("z" * len(spelling), facts)  # As for a name that nobody has.
    assert everything(world) == before
