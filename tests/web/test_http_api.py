"""The HTTP API, as a user with only curl has it, and as schemathesis finds it."""

import io
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import tarfile
from contextlib import ExitStack
from pathlib import Path

import httpx
import pytest
from support.waiting import wait_until

from lookahead import Client
from lookahead.core import config
from lookahead.web.api.routes import ROUTES


class Api:
    def __init__(self, cluster, folder):
        loaded = config.load(cluster.config)
        self.url, self.folder = loaded.api_url(loaded.of_role("gateway")[0]), folder
        self.token = f"Bearer {loaded.secret}"

    def curl(self, path, *options, stdin=b""):
        command = ["curl", "-qsS", "--noproxy", "*", "--fail-with-body", "-H", f"Authorization: {self.token}", *options]
        done = subprocess.run([*command, self.url + path], input=stdin, capture_output=True, cwd=self.folder)
        assert done.returncode == 0, (done.stdout, done.stderr)
        return done.stdout

    def json(self, path, *options, **more):
        return json.loads(self.curl(path, *options, **more))

    def ask(self, method, path, **options):
        options.setdefault("headers", {"Authorization": self.token})
        return httpx.request(method, self.url + path, timeout=120, trust_env=False, **options)

    def submit(self, source, path="/v1/runs", **fields):
        return self.json(path, "-d", json.dumps({"files": {"main.py": source}} | fields))


@pytest.fixture
def api(cluster, tmp_path):
    return Api(cluster, tmp_path)


def archive(*members):
    """Each member is a name and its content, or a name, None and the target of a link."""
    with tarfile.open(fileobj=(data := io.BytesIO()), mode="w:gz", compresslevel=1) as tar:
        for name, content, *target in members:
            member = tarfile.TarInfo(name)
            if target:
                member.type, member.linkname = tarfile.SYMTYPE, target[0]
            member.size = len(content or b"")
            tar.addfile(member, io.BytesIO(content or b""))
    return data.getvalue()


def test_every_route_needs_the_token_and_health_checks_do_not(api):
    routes = [(route.method, re.sub(r"{\w+}", "x", route.path)) for route in ROUTES]
    for method, path in [*routes, ("GET", "/v1/openapi.json"), ("GET", "/v1/unknown"), ("PUT", "/v1/runs")]:
        for headers in {}, {"Authorization": "Bearer wrong"}:
            answer = api.ask(method, path, headers=headers)
            assert (answer.status_code, answer.json()["error"]) == (401, "unauthorized"), path
    assert api.ask("GET", "/healthz", headers={}).text == "ok\n"
    assert api.ask("GET", "/healthz", headers={}).headers["Server"] == "lookahead"
    assert api.ask("GET", "/readyz", headers={}).json() == {"ready": True, "runners": {}}
    assert len(api.ask("GET", "/readyz").json()["runners"]) == 2


def test_curl_ships_a_script_and_fetches_its_output_and_files(api, cluster):
    (api.folder / "make.py").write_text(
        "import random, sys\n"
        "for name in 'abc':\n"
        "    open(name + '.bin', 'wb').write(random.Random(name).randbytes(1_500_000))\n"
        "open('empty', 'w').close()\n"
        "print(sys.argv[1:])\n"
        "sys.exit('bad')\n"
    )
    form = "-F", "file=@make.py", "-F", 'request={"id": "a/b {c}", "args": ["x y"]}'
    assert api.json("/v1/runs", *form)["submitted"] == api.json("/v1/runs", *form)["submitted"]
    path = "/v1/runs/a%2Fb%20%7Bc%7D"
    assert api.curl(f"{path}/stdout?follow=true") == b"['x y']\n"
    assert api.json(f"{path}?wait=120")["exit_code"] == 1
    assert api.curl(f"{path}/stderr") == b"bad\n"
    files = Client(cluster.config).files("a/b {c}", api.folder / "kept")
    assert [file["path"] for file in api.json(f"{path}/files")] == ["a.bin", "b.bin", "c.bin", "empty"]
    for file in files:
        assert api.curl(f"{path}/files/{file.path}") == (api.folder / "kept" / file.path).read_bytes()
    assert api.ask("GET", f"{path}/files/make.py").status_code == 404
    assert api.ask("POST", "/v1/runs", json={"id": "a/b {c}", "files": {"make.py": ""}}).status_code == 409
    assert "a/b {c}" in [run["id"] for run in api.json("/v1/runs?state=finished")]
    api.curl(path, "-X", "DELETE")
    assert api.ask("GET", path).status_code == 404


def test_curl_ships_a_folder_as_a_batch(api):
    (package := api.folder / "project" / "trips").mkdir(parents=True)
    (package / "plan.py").write_text("import sys\nprint(open('greeting').read(), sys.argv[1], 1 // int(sys.argv[2]))")
    (package.parent / "hello.txt").write_text("hello")
    (package.parent / "greeting").symlink_to("hello.txt")
    (api.folder / "rows.csv").write_text("city,days\nOslo,1\nLima,0\n")
    tar = subprocess.run(["tar", "czf", "-", "-C", package.parent, "."], capture_output=True, check=True).stdout
    request = {"name": "trips", "script": "-m", "args": ["trips.plan", "{city}", "{days}"]}
    form = "-F", "archive=@-", "-F", "each=@rows.csv", "-F", f"request={json.dumps(request)}"
    assert api.json("/v1/batches", *form, stdin=tar)["size"] == 2
    assert api.json("/v1/batches/trips?wait=120")["counts"] == {"succeeded": 1, "errored": 1}
    first, second = map(json.loads, api.curl("/v1/batches/trips/results").splitlines())
    assert (first["input"], first["stdout"]) == ({"city": "Oslo", "days": "1"}, "hello Oslo 1\n")
    assert second["error"].startswith("ZeroDivisionError")
    assert api.json("/v1/batches/trips/results?failed=true") == second
    assert [run["id"] for run in api.json("/v1/runs?batch=trips")] == ["trips.1", "trips.2"]
    api.curl("/v1/batches/trips", "-X", "DELETE")
    assert "trips" not in [batch["name"] for batch in api.json("/v1/batches")]


def test_a_run_is_cancelled_and_resumed(api):
    source = "import os, sys, time\nprint('began')\nwhile not os.path.exists(sys.argv[1]):\n    time.sleep(0.02)"
    path = f"/v1/runs/{api.submit(source, args=[str(api.folder / 'go')])['id']}"
    wait_until(lambda: api.curl(f"{path}/stdout") == b"began\n")
    assert api.json(f"{path}?wait=0.01")["state"] == "running"
    assert api.ask("DELETE", path).status_code == 409
    assert api.json(f"{path}/cancel", "-X", "POST")["state"] == "cancelled"
    assert api.json(f"{path}/resume", "-X", "POST")["state"] in ("queued", "running")
    api.curl(f"{path}/cancel", "-X", "POST")
    assert api.ask("DELETE", path).status_code == 409
    api.curl(f"{path}?force=true", "-X", "DELETE")


def test_a_parked_run_is_settled(api):
    source = (
        "import os, sys\nfrom lookahead import tool\n"
        "@tool\ndef pay():\n    open(sys.argv[1], 'a').write('paid')\n    os.kill(os.getpid(), 9)\n"
        "print('got', pay())\n"
    )
    path = f"/v1/runs/{api.submit(source, args=[str(api.folder / 'ledger')])['id']}"
    assert api.json(f"{path}?wait=120")["state"] == "parked"
    api.curl(f"{path}/settle", "-d", '{"done": true, "value": 7}')
    assert api.curl(f"{path}/stdout?follow=true") == b"got 7\n"


def test_a_batch_is_cancelled_and_resumed(api):
    api.submit("import time\ntime.sleep(600)", "/v1/batches", name="slow", rows=[1, 2, 3], max_live=1)
    for verb, state in ("cancel", "cancelled"), ("resume", "running"), ("cancel", "cancelled"):
        assert api.json(f"/v1/batches/slow/{verb}", "-X", "POST")["state"] == state
    assert api.ask("DELETE", "/v1/batches/slow").status_code == 409


def test_runs_and_batches_are_retried_with_the_same_or_edited_code(api):
    source = "import sys\nprint(1 // int(sys.argv[1]))"
    (api.folder / "main.py").write_text("print('mended')")
    run = api.submit(source, args=["0"])["id"]
    for options, code in (["-X", "POST"], 1), (["-F", "file=@main.py"], 0):
        api.curl(f"/v1/runs/{run}?wait=120")
        earlier, run = run, api.json(f"/v1/runs/{run}/retry", *options)["id"]
        assert run != earlier and api.json(f"/v1/runs/{run}?wait=120")["exit_code"] == code
    api.submit(source, "/v1/batches", name="again", rows=[1, 0])
    api.curl("/v1/batches/again?wait=120")
    api.curl("/v1/batches/again/retry", "-F", "file=@main.py")
    assert api.json("/v1/batches/again?wait=120")["counts"] == {"succeeded": 2}
    rows = map(json.loads, api.curl("/v1/batches/again/results").splitlines())
    assert [row["stdout"] for row in rows] == ["1\n", "mended\n"]


def test_bad_input_is_refused_with_its_reason(api):
    (outside := api.folder / "outside.py").write_text("print('private')")
    code, script = {"files": {"a.py": ""}}, (None, '{"script": "a.py"}')

    def shipping(data):
        return {"files": {"archive": data, "request": script}}

    for options, status, words in [
        ({"content": b"{"}, 400, "truncated"),
        ({"json": {}}, 400, "no code"),
        ({"json": code | {"arg": []}}, 400, "unknown field `arg`"),
        ({"json": code | {"priority": 5000}}, 400, "$.priority"),
        ({"json": code | {"script": "b.py"}}, 400, "./b.py is not a file"),
        ({"json": code | {"script": str(outside)}}, 400, "not inside the folder"),
        ({"json": {"files": {"../a.py": ""}}}, 400, "not inside the folder"),
        ({"json": {"script": "a.py", "files": {"a.py": "", "pyproject.toml": "project = 3"}}}, 400, "must be tables"),
        ({"files": {"args": (None, "x")}}, 400, "put options in `request`"),
        (shipping(b"no archive"), 400, "not a whole tar file"),
        (shipping(archive(("a.py", None, str(outside)))), 400, "leads outside the folder"),
        (shipping(archive(("up", None, str(api.folder)), ("up/a.py", b""))), 400, "not inside its folder"),
        (shipping(archive(("a.py", bytes(65 << 20)))), 413, "64 MiB"),
        ({"content": iter([bytes(1 << 20)] * 97)}, 413, "96 MiB"),
    ]:
        answer = api.ask("POST", "/v1/runs", **options)
        assert (answer.status_code, words in answer.json()["message"]) == (status, True), answer.text
    assert not (api.folder / "a.py").exists()
    answer = api.ask("POST", "/v1/batches", json=code | {"args": ["{city}"], "rows": [{"city": "Oslo"}, {}]})
    assert "row 2" in answer.json()["message"]
    assert api.ask("GET", "/v1/runs?limit=0").json()["error"] == "bad_request"


def test_a_damaged_archive_is_refused_and_never_shipped_in_part(api):
    (api.folder / "a.py").write_text("print(open('b').read() == open('c').read() == open(__file__).read())")
    (api.folder / "b").symlink_to("a.py")
    os.link(api.folder / "b", api.folder / "c", follow_symlinks=False)
    whole = subprocess.run(["tar", "cf", "-", "a.py", "b", "c"], cwd=api.folder, capture_output=True, check=True).stdout
    flipped = bytearray(archive(("a.py", b""), ("data", random.Random(1).randbytes(100_000))))
    flipped[50_000] ^= 1

    def send(data):
        return api.ask("POST", "/v1/runs", files={"archive": data, "request": (None, '{"script": "a.py"}')}).json()

    for damaged in whole[:1024], whole[:1100], whole[:1024] + b"z" + whole[1025:], bytes(flipped):
        assert "not a whole tar file" in send(damaged)["message"]
    assert "folders deep" in send(archive(("a.py", b""), ("d/" * 1500 + "f", b"")))["message"]
    assert api.curl(f"/v1/runs/{send(whole)['id']}/stdout?follow=true") == b"True\n"


def test_a_malformed_pyproject_is_explained_where_it_is_needed(api):
    def send(pyproject, script, source="import subprocess"):
        files = {"pyproject.toml": pyproject, "main.py": source}
        answer = api.ask("POST", "/v1/runs", json={"script": script, "files": files}).json()
        return api.json(f"/v1/runs/{answer['id']}?wait=120") if "id" in answer else answer

    for pyproject, words in [
        ("[project", "not valid TOML"),
        ("tool.poetry = 3", "`tool.poetry` must be a table"),
        ("project.dependencies = 3", "`project.dependencies` must be a list of strings"),
    ]:
        assert words in send(pyproject, "a-console-script")["message"]
        assert words in send(pyproject, "main.py")["reason"]
        assert send(pyproject, "main.py", "print(1)")["exit_code"] == 0


def test_stalled_uploads_do_not_keep_a_small_submit_waiting(api):
    head = f"POST /v1/runs HTTP/1.1\r\nHost: x\r\nAuthorization: {api.token}\r\nContent-Length: {50 << 20}\r\n\r\n{{"
    address = httpx.URL(api.url)
    with ExitStack() as stack:
        for _ in range(20):
            stack.enter_context(socket.create_connection((address.host, address.port))).sendall(head.encode())
        assert api.ask("POST", "/v1/runs", json={"files": {"a.py": ""}}).status_code == 200


def test_a_gateway_removes_the_uploads_that_it_was_killed_with(start_cluster, tmp_path):
    cluster = start_cluster("--runners=0", "--gateways=1")
    Api(cluster, tmp_path).submit("pass")
    uploads = cluster.dir / "data" / "gateway1" / "uploads"
    assert not list(uploads.iterdir())
    os.killpg(cluster.nodes("gateway")[0]["pid"], signal.SIGKILL)
    wait_until(lambda: not cluster.nodes("gateway")[0]["pid"])
    (left := uploads / "lookahead-upload-left").mkdir()
    (left / ".env").write_text("KEY=private")
    (foreign := uploads / "photos").mkdir()
    cluster.command("start", "gateway1")
    assert not left.exists() and foreign.exists()


def test_schemathesis_finds_no_fault(start_cluster, tmp_path):
    """A hook replaces the code of each generated request, and removes any address that a gateway would call."""
    api = Api(start_cluster("--runners=1", "--gateways=1"), tmp_path)  # It resumes and waits for any run that it finds.
    api.json(f"/v1/runs/{api.submit('print(1)', id='known')['id']}?wait=120")
    api.json(f"/v1/batches/{api.submit('print(1)', '/v1/batches', name='known', rows=[1])['name']}?wait=120")
    document = api.json("/v1/openapi.json")
    for operation in (operation for path in document["paths"].values() for operation in path.values()):
        for parameter in operation["parameters"]:
            parameter |= {"example": "known"} if parameter["in"] == "path" else {}
    (api.folder / "openapi.json").write_text(json.dumps(document))
    (api.folder / "hooks.py").write_text(_HARMLESS)
    checks = "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance"
    command = [Path(sys.executable).with_name("schemathesis"), "run", "openapi.json", f"--url={api.url}"]
    command += [f"--header=Authorization: {api.token}", f"--checks={checks}", "--phases=examples,fuzzing"]
    command += ["--max-examples=10", "--seed=1", "--generation-database=none", "--suppress-health-check=all"]
    command += ["--request-timeout=120"]
    done = subprocess.run(command, capture_output=True, text=True, cwd=api.folder, env={"SCHEMATHESIS_HOOKS": "hooks"})
    assert done.returncode == 0, done.stdout + done.stderr
    assert re.search(rf"Tested: {len(ROUTES)}\b", done.stdout), done.stdout


_HARMLESS = """
import schemathesis

def without_callbacks(value):
    if isinstance(value, dict):
        return {key: without_callbacks(item) for key, item in value.items() if key != "callback"}
    if isinstance(value, list):
        return [without_callbacks(item) for item in value]
    return "" if isinstance(value, str | bytes) and "callback" in str(value) else value

@schemathesis.hook
def before_call(context, case, **options):
    case.body = without_callbacks(case.body)
    if isinstance(case.body, dict) and not case.operation.path.endswith("/settle"):
        if case.media_type == "application/json":  # Whatever else it says, the script is this one.
            case.body |= {"script": "main.py", "files": {"main.py": "pass"}, "archive": "", "env": {}}
        else:
            case.body["request"] = '{"script": "missing.py"}'
"""
