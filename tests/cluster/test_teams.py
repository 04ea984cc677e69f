"""What a team can do with an address and a token, and what outlasts faults, restores and rotations."""

import asyncio
import io
import json
import os
import signal
import tarfile
import threading
import uuid
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import AsyncMock, MagicMock

import httpx
import pytest
from aiohttp.test_utils import TestServer
from support.clusters import primary, running_cluster
from support.replicas import Replicas
from support.teams import Team
from support.waiting import wait_until

from lookahead import Client
from lookahead.bench import TOOLS
from lookahead.client import gateways
from lookahead.cluster import layout
from lookahead.core import tls, wire
from lookahead.core.api import PREFIX, Refused
from lookahead.core.callers import Caller
from lookahead.core.config import Config, load
from lookahead.core.errors import UsageError
from lookahead.gateway.front import api
from lookahead.web.api.places import Places

SLEEPS = "import time\nprint('begun', flush=True)\ntime.sleep(3600)"
REVERSES_KEY = "import os\nprint(os.environ.get('MODEL_KEY', 'enon')[::-1])"


@pytest.fixture(autouse=True)
def state_folder(monkeypatch, tmp_path):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path / "state"))


@pytest.fixture
def team(cluster):
    return Team(cluster, uuid.uuid4().hex)


def commands_of(team, scripts):
    def command(*words, code=0, **how):
        done = scripts.cli(*words, env=team.env | how.pop("env", {}), **how)
        assert done.code == code, done.stdout + done.stderr
        assert "team:" not in done.stdout + done.stderr and "--cluster" not in done.stdout + done.stderr
        return done.stdout

    return command


def test_the_commands_on_runs_need_only_an_address_and_a_token(cluster, team, scripts, tmp_path):
    command, env = commands_of(team, scripts), scripts.sim.env(tmp_path.name)
    scripts.write(TOOLS.read_text(), TOOLS.name)
    script = scripts.write("from agent_tools import ask\nprint([ask(str(n)) for n in range(4)])\nopen('made', 'w')")
    shipped = [f"--env={name}={value}" for name, value in env.items()]
    printed = command("submit", "--wait", "--run-id=first", *shipped, script)
    assert printed == scripts.plain(script).stdout == command("logs", "first") == command("retry", "--wait", "first")
    assert [run["id"] for run in json.loads(command("list", "--json"))] == ["first-retry1", "first"]
    assert "finished" in command("show", "first-retry1") and "made" in command("files", "first")
    assert "first" in command("explain", "first") and "is verified" in command("verify", "first", env=env)
    [model] = {span.model for span in team.client.timeline("first")}
    (cluster.dir / "prices.toml").write_text(f'currency = "CHF"\n[models."{model}"]\ninput = 1\noutput = 1')
    assert "CHF" in command("show", "first")
    assert command("submit", "--run-id=long", scripts.write(SLEEPS)) == "long\n"
    for verb in "cancel", "resume":
        command(verb, "long")
    assert team.client.cancel_all() == ["long"]
    command("logs", "-f", "long")
    command("delete", "--force", "long")
    assert team.client.prune(0) == {"finished": 2} and not team.client.list()


def test_a_batch_is_run_and_retried_and_a_parked_run_is_settled(team, scripts):
    command, rows = commands_of(team, scripts), scripts.write("1\n0\n", "rows.txt")
    script = scripts.write("import sys\nprint(1 // int(sys.argv[1]))")
    command("submit", "--each", rows, "--batch=rows", "--wait", script, code=1)
    command("retry", "--wait", "--batch=rows", "--script", scripts.write("print('mended')"))
    results = [json.loads(line) for line in command("results", "rows", "--json").splitlines()]
    assert [(row["run"], row["stdout"]) for row in results] == [("rows.1", "1\n"), ("rows.2-retry1", "mended\n")]
    command("delete", "--batch=rows")
    assert not team.client.batches() and not team.client.list()

    scripts.write("import os\nfrom lookahead import tool\n@tool\ndef pay():\n    os.kill(os.getpid(), 9)\nprint(pay())")
    command("submit", "--wait", "--run-id=pays", script, code=75)
    command("settle", "pays", "--done", "--value=7")
    assert team.client.wait("pays").stdout == b"7\n"


def test_local_runs_stay_local(team, scripts):
    command, script = commands_of(team, scripts), scripts.write("print('here')")
    assert command("run", script) == "here\n"
    command("run", "--each", scripts.write("1\n", "rows.txt"), script)
    assert not team.client.list()


def test_teams_use_the_same_names_and_the_operator_sees_them_all(cluster, scripts, monkeypatch):
    teams = {name: Team(cluster, name) for name in ("north", "south")}
    for name, team in teams.items():
        files = {"main.py": f"print({name!r})"}
        assert team.http("POST", "/v1/runs", json={"files": files, "id": "same"}).json()["id"] == "same"
        assert team.http("POST", "/v1/batches", json={"files": files, "name": "same", "rows": [1]}).is_success
    operator = Client(cluster.config)
    assert operator.run(scripts.write("print('own')"), run_id="same").stdout == b"own\n"
    for name, team in teams.items():
        for variable, value in team.env.items():
            monkeypatch.setenv(variable, value)
        assert Client().wait_batch("same").has_succeeded
        outputs = Client().wait("same"), *Client().results("same"), operator.wait(f"team:{name}/same")
        assert [each.stdout for each in outputs] == [f"{name}\n".encode()] * 3
    with primary(operator.config) as store:
        rows = store.execute("SELECT team, program FROM lookahead.runs WHERE id LIKE 'team:%/same%'").fetchall()
    assert len(rows) == 4 and all(program.startswith(f"team:{name}/") for name, program in rows)


def test_a_new_team_gets_no_run_that_was_there(cluster, scripts):
    Client(cluster.config).submit(scripts.write(""), run_id="team:late/x")
    for name in "late", "a/b", "":
        refused = scripts.cli("cluster", "token", "create", "--team", name, "--dir", cluster.dir)
        assert (refused.code, refused.stdout) == (2, "") and "name" in refused.stderr


def test_priority_is_capped_and_names_have_their_full_length(team, scripts):
    client, script = team.client, scripts.write("")
    assert client.show(client.submit(script, run_id="r" * 500, priority=1000)).priority == 0
    assert client.show(client.submit(script, priority=-5)).priority == -5
    client.wait_batch(name := client.submit_batch(script, each=[1], name="b" * 80, priority=1000))
    assert [row.run.priority for row in client.results(name)] == [0]


def test_revoking_a_token_cuts_its_connections_and_sessions(cluster, scripts):
    team, colleague = Team(cluster, "leaves"), Team(cluster, "leaves")
    waiting = scripts.start("submit", "--wait", "--run-id=long", scripts.write(SLEEPS), env=team.env)
    assert waiting.stdout.readline() == "begun\n"
    listed = json.loads(cluster.command("token", "list", "--team=leaves", "--json"))
    with httpx.Client(base_url=load(cluster.config).api_urls[1], trust_env=False, timeout=120) as web:
        assert web.post("/login", data={"secret": team.token}).status_code == 303
        assert "begun" in web.get("/run?id=long").text and web.get("/nodes").status_code == 403
        assert "/nodes" not in web.get("/").text and web.get("/v1/runs").status_code == 401
        bearer = {"Authorization": f"Bearer {team.token}"}
        with web.stream("GET", "/v1/runs/long/stdout?follow=true", headers=bearer) as stream:
            cluster.command("token", "revoke", listed[0]["id"])
            assert team.http("GET", "/v1/runs").status_code == web.get("/").status_code == 401
            with pytest.raises(httpx.TransportError):
                stream.read()
    assert "revoked" in waiting.communicate(timeout=120)[1] and waiting.returncode == 2
    assert json.loads(cluster.command("token", "list", "--team=leaves", "--json")) == listed[1:]
    assert colleague.client.show("long").state == "running"
    colleague.client.cancel("long")


def test_a_key_reaches_only_its_teams_scripts_and_is_never_shown(cluster, team, scripts):
    command, client, script = commands_of(team, scripts), team.client, scripts.write(REVERSES_KEY)
    command("key", "set", "MODEL_KEY", stdin="sk-first\n")
    assert client.run(script, run_id="uses").stdout == b"tsrif-ks\n"
    assert Team(cluster, "keyless").client.run(script).stdout == b"none\n"
    assert client.run(script, env={"MODEL_KEY": "nwo"}).stdout == b"own\n"

    shown = [command("key", "list"), command("show", "--json", "uses"), team.http("GET", "/run?id=uses").text]
    assert "MODEL_KEY" in shown[0] and "sk-first" not in repr([shown, vars(client.record("uses"))])
    with primary(load(cluster.config)) as store:
        stored = repr([store.execute(f"TABLE lookahead.{table}").fetchall() for table in ("team_keys", "tokens")])
    assert "MODEL_KEY" in stored and "sk-first" not in stored and team.token[4:] not in stored

    long_ago = client.keys()["MODEL_KEY"]
    client.set_key("MODEL_KEY", "sk-second")
    assert team.http("POST", PREFIX + "set_key", content=wire.pack(("MODEL_KEY", "a late copy", long_ago))).is_success
    assert client.wait(client.retry("uses")).stdout == b"dnoces-ks\n"
    command("key", "delete", "MODEL_KEY")
    assert client.run(script).stdout == b"none\n" and not client.keys()
    command("key", "delete", "MODEL_KEY", code=2)
    for name, value in ("A=sk-typed", "x"), ("A", ""), ("A", "\0"), ("A", "x" * 9000):
        refused = scripts.cli("key", "set", name, stdin=value, env=team.env)
        assert refused.code == 2 and "sk-typed" not in refused.stderr


def test_a_run_resumes_with_a_replaced_key_and_pays_for_nothing_again(team, scripts, tmp_path):
    script = scripts.write("""
        import json, os, subprocess, urllib.request
        from lookahead import tool

        @tool(prefetch=True)
        def search(query):
            headers = {"Authorization": "Bearer " + os.environ["MODEL_KEY"]}
            body = json.dumps({"query": query, "k": 1}).encode()
            request = urllib.request.Request(os.environ["AGENT_URL"] + "/tools/search", body, headers)
            return urllib.request.urlopen(request).read() and 200

        @tool
        def crash():
            os.kill(os.getpid(), 9)

        print(search(os.environ["QUERY"]), subprocess.run(["true"]).returncode)
        crash()
        print(os.environ["MODEL_KEY"][::-1])
    """)
    client, env = team.client, scripts.sim.env(tmp_path.name) | {"QUERY": uuid.uuid4().hex}
    client.set_key("MODEL_KEY", "sk-the-first-one")
    assert client.run(script, run_id="goes on", env=env).code == 75
    client.set_key("MODEL_KEY", "wen")
    client.set_key("ANOTHER_KEY", "added")
    client.settle("goes on", True, None)
    assert client.wait("goes on")[1:3] == (0, b"200 0\nnew\n")
    assert sum(env["QUERY"] in repr(call["args"]) for call in scripts.sim.log()) == 1


def test_an_upload_cannot_name_a_file_of_the_gateways(team, tmp_path):
    (private := tmp_path / "private.txt").write_text("#!python\nprint('of the gateway')")
    archive, link = io.BytesIO(), tarfile.TarInfo("main.py")
    link.type, link.linkname = tarfile.SYMTYPE, str(private)
    with tarfile.open(fileobj=archive, mode="w") as tar:
        tar.addfile(link)
    form = {"archive": archive.getvalue(), "request": (None, '{"script": "main.py"}')}
    assert "outside the folder" in team.http("POST", "/v1/runs", files=form).text
    assert "not inside" in team.http("POST", "/v1/runs", json={"files": {"a": ""}, "script": str(private)}).text
    for number, path in enumerate([private, f"sub{'/..' * 30}{private}"]):
        files = {"sub/main.py": "import absent", "requirements.txt": f"--no-index\n-r {path}\n-c {path}"}
        run = team.http("POST", "/v1/runs", json={"files": files, "script": "sub/main.py"}).json()["id"]
        team.client.checkout(run, shipped := tmp_path / str(number))
        assert not [file for file in shipped.rglob("*") if file.is_file() and "of the gateway" in file.read_text()]


def test_tokens_and_keys_outlast_a_gateway_a_rotation_and_a_restore_under_tls(scripts, tmp_path):
    script, backup = scripts.write(REVERSES_KEY), tmp_path / "store.backup"
    with closing(Replicas()) as replicas:
        flags = "--tls", "--gateways=2", "--runners=1", f"--postgres={replicas.conninfo('postgres')}"
        with running_cluster(tmp_path / "cluster", *flags) as cluster:
            team, leaver = Team(cluster, "lasts"), Team(cluster, "lasts")
            command, client = commands_of(team, scripts), team.client
            client.set_key("MODEL_KEY", "tpek")
            assert command("submit", "--wait", "--run-id=before", script) == "kept\n"
            cluster.command("backup", backup)
            cluster.command("token", "revoke", leaver.token)
            client.delete_key("MODEL_KEY")
            cluster.config.write_text("seal_after_minutes = 0.01\n" + cluster.config.read_text())
            cluster.command("rotate-secret")
            cluster.command("stop", "gateway1", "gateway2")
            cluster.command("restore", backup, "--replace")
            cluster.command("start", "gateway1", "gateway2")

            assert client.run(script).stdout == b"kept\n"
            with pytest.raises(Refused, match="revoked"):
                leaver.client.list()
            wait_until(
                lambda: replicas.sql("SELECT 1 FROM runs WHERE id = 'team:lasts/before' AND object NOTNULL"), 120
            )
            os.killpg(cluster.nodes("gateway")[0]["pid"], signal.SIGKILL)
            assert command("logs", "before") == command("submit", "--wait", script) == "kept\n"


async def test_a_client_outwaits_a_store_that_cannot_check_its_token(monkeypatch):
    monkeypatch.setattr(api, "_SIGN_IN_SECONDS", 0.01)
    monkeypatch.setattr(gateways, "DOWN_SECONDS", 0)
    tries = []

    async def resolve(credential):
        tries.append(credential)
        return Caller("team", "a") if len(tries) > 3 else await asyncio.Event().wait()

    desk = MagicMock(**{"tokens.resolve": resolve, "teams.key_names": AsyncMock(return_value={"KEY": 1.0})})
    async with TestServer(api.make_app(desk, Config("", "secret", (), {})), host="127.0.0.1") as server:
        assert await asyncio.to_thread(Client(str(server.make_url("")), "lat_a").keys) == {"KEY": 1.0}


async def test_a_team_that_floods_the_http_api_leaves_a_place_for_another():
    places, served = Places(4), []

    async def hold(team):
        async with places.taken_by(team):
            served.append(team)
            await asyncio.Event().wait()

    holding = [asyncio.create_task(hold(team)) for team in "aaaaaaab"]
    await asyncio.sleep(0)
    assert served == [*"aaab"]
    for task in holding:
        task.cancel()


def test_a_token_is_not_sent_to_a_server_that_cannot_prove_itself(tmp_path):
    other, heard = layout.create(tmp_path / "other", tls=True), []

    class OtherCluster(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.path + str(self.headers))
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(b"0" * 64 + b"\n" + tls.authority(other).encode())

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), OtherCluster) as server:
        server.socket = other.server_tls(other.node("gateway1")).wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with pytest.raises(Refused, match="has not proved"):
            Client(f"https://127.0.0.1:{server.server_port}", "lat_mine").list()
        server.shutdown()
    assert len(heard) == 1 and "lat_mine" not in heard[0]


@pytest.mark.parametrize(
    ("url", "token"),
    [("127.0.0.1:1", "t"), ("http://a/b", "t"), ("http://a:99999", "t"), ("http://a", ""), ("http://a", "t\r\nX: y")],
)
def test_a_faulty_address_or_token_names_its_variable(monkeypatch, url, token):
    monkeypatch.setenv("LOOKAHEAD_URL", url)
    monkeypatch.setenv("LOOKAHEAD_TOKEN", token)
    with pytest.raises(UsageError, match="LOOKAHEAD_URL" if token == "t" else "LOOKAHEAD_TOKEN"):
        Client()
