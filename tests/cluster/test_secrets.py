"""Nothing answers without the cluster's secret, and scripts' own secrets are kept nowhere."""

import http.client
import os
import shutil
import socket
import ssl
import stat
import subprocess
import textwrap
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psutil
import psycopg
import pytest
from support.clusters import Cluster, running_cluster
from support.scripts import LOOKAHEAD

from lookahead import Client
from lookahead.cluster import layout
from lookahead.cluster.programs import postgres_folder
from lookahead.core import channel, tls
from lookahead.core.api import PREFIX
from lookahead.core.config import load
from lookahead.store.base import SEALED

PATHS = [
    "/",
    "/run?id=x",
    "/nodes",
    "/quotas",
    "/holders",
    "/runs",
    "/flights",
    "/metrics",
    "/v1/openapi.json",
    "/v1/runs",
    PREFIX + "runs",
]


def ask(node, port, path, context=None, method="GET", **headers):
    address = node.address(port)
    connection = (
        http.client.HTTPSConnection(address, context=context, timeout=20)
        if context
        else http.client.HTTPConnection(address, timeout=20)
    )
    try:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return None, b""
    finally:
        connection.close()


def test_the_only_ports_are_those_in_the_config_and_they_are_on_loopback(cluster):
    listening = set()
    for node in cluster.nodes():
        leader = psutil.Process(node["pid"])
        for process in [leader, *leader.children(recursive=True)]:
            try:
                listening |= {c.laddr for c in process.net_connections() if c.status == psutil.CONN_LISTEN}
            except psutil.NoSuchProcess:
                continue
    assert listening == {("127.0.0.1", port) for node in load(cluster.dir).nodes for port in node.ports.values()}


def test_etcd_patroni_and_gate_ports_take_only_this_clusters_certificates(cluster):
    config = load(cluster.dir)
    stranger = tls.client_context(config._replace(secret="another cluster's secret"), config.nodes[0])
    stranger.check_hostname, stranger.verify_mode = False, ssl.CERT_NONE
    requests = {"client": "/version", "peer": "/version", "patroni": "/patroni", "gate": "/status"}
    for node in config.nodes:
        for port in requests.keys() & node.ports.keys():
            method = "POST" if port == "gate" else "GET"
            assert ask(node, port, requests[port], tls.client_context(config, node), method)[0] == 200
            for context in (None, tls.client_context(config), stranger):
                assert ask(node, port, requests[port], context, method)[0] is None, (node.name, port)


def test_postgresql_needs_the_password_for_queries_and_for_replication(cluster):
    config = load(cluster.dir)
    for node in config.of_role("store"):
        psycopg.connect(config.conninfo(node)).close()
        for login in ({"password": "wrong"}, {"password": "wrong", "replication": "true"}, {"user": "postgres"}):
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                psycopg.connect(config.conninfo(node), **login)


async def test_gateways_need_the_secret(cluster):
    config = load(cluster.dir)
    for node in config.of_role("gateway"):
        assert ask(node, "api", "/healthz", Authorization=f"Bearer {config.secret}") == (200, b"ok\n")
        for path in PATHS:
            for headers in ({}, {"Authorization": "Bearer wrong"}, {"Authorization": "Bearer é"}):
                assert ask(node, "api", path, **headers)[0] == 401
        with pytest.raises(OSError):
            await channel.connect(node.host, node.ports["channel"], "another cluster's secret")
        with socket.create_connection((node.host, node.ports["api"])) as relay:
            relay.sendall(f"GET {config.api_url(node)}/metrics HTTP/1.1\r\nHost: x\r\n\r\n".encode())
            assert b" 401 " in relay.recv(100)


def test_api_keys_and_env_values_are_in_no_file_page_or_metric(cluster, scripts):
    config = load(cluster.dir)
    key, value, run_id = (uuid.uuid4().hex for _ in range(3))
    script = scripts.write("""
        import os
        from agent_tools import ask, notify
        assert len(os.environ["PRIVATE"]) == 32
        notify("log", ask("first") + ask("second"))
    """)
    done = scripts.submit(cluster, script, run=key, env={"PRIVATE": value}, options=["--run-id", run_id])
    assert done.code == 0, done.stderr
    assert len(scripts.sim.log(key)) == 3, "the key did reach the server"

    files = [path for path in Path(cluster.dir).rglob("*") if path.is_file() and not path.is_symlink()]
    found = {word: [] for word in (key, value, run_id, config.secret)}
    for path in files:
        try:
            data = path.read_bytes()
        except FileNotFoundError:
            continue
        for word, places in found.items():
            places += [path] * (word.encode() in data)
    assert found[run_id], "the search does see what is stored"
    assert found[key] == found[value] == []
    assert found[config.secret] == [cluster.config]

    for gateway in config.of_role("gateway"):
        for path in ("/", f"/run?id={run_id}", "/nodes", "/quotas", "/metrics"):
            status, body = ask(gateway, "api", path, Authorization=f"Bearer {config.secret}")
            assert status == 200
            assert not any(word.encode() in body for word in (key, value, config.secret))


def test_everything_in_the_folder_is_private(cluster):
    assert [path for path in cluster.dir.iterdir() if stat.S_IMODE(path.stat().st_mode) & 0o077] == []


def test_a_record_is_encrypted_in_the_store(cluster, scripts):
    secret, run = uuid.uuid4().hex, uuid.uuid4().hex
    script = scripts.write("import os\nos.system('cp settings copy; cat settings > /dev/null')")
    scripts.write(secret, "settings")
    assert scripts.submit(cluster, script, options=["--run-id", run]).code == 0
    assert secret.encode() in b"".join(Client(cluster.config).record(run).trail)
    with psycopg.connect(load(cluster.dir).conninfo(), target_session_attrs="primary") as store:
        rows = store.execute("SELECT data FROM lookahead.records WHERE run = %s AND data <> ''", [run]).fetchall()
    assert rows and all(data.startswith(SEALED) and secret.encode() not in data for (data,) in rows)


AS_A_USER = ["unshare", "--map-user=1234", "--map-group=1234"]  # With no capability, and still the owner of the files.
needs_namespaces = pytest.mark.xfail(
    subprocess.run([*AS_A_USER, *AS_A_USER, "--mount", "true"], capture_output=True).returncode != 0,
    reason="a runner that can make no namespace cannot hide files from its own user",
)
LOOKING = """
    import glob, os, sys
    def read(path):
        try:
            return open(path).read()
        except OSError:
            return ""
    print("secret" in read(sys.argv[1] + "/cluster.toml"), glob.glob(sys.argv[1] + "/data/*/settings/*"))
"""


@contextmanager
def unprivileged(scripts, folder):
    """A cluster whose only runner is an ordinary user's."""
    with running_cluster(folder, "--runners=1", "--gateways=1") as cluster:
        cluster.command("stop", "runner1")
        scripts.start("cluster", "node", "runner1", "--dir", folder, program=[*AS_A_USER, *LOOKAHEAD], stderr=None)
        yield cluster


@needs_namespaces
def test_a_script_cannot_read_the_secret(cluster, scripts):
    script = scripts.write(LOOKING + "    print(os.getuid())")
    assert scripts.submit(cluster, script, cluster.dir).stdout == f"False []\n{os.getuid()}\n"


@pytest.mark.skipif(
    subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0,
    reason="a user namespace shows no group but the user's own",
)
def test_a_script_keeps_its_runners_groups(cluster, scripts):
    script = scripts.write("import os\nprint(sorted(os.getgroups()))")
    assert scripts.submit(cluster, script).stdout == f"{sorted(os.getgroups())}\n"


@needs_namespaces
def test_nor_can_a_script_or_its_packages_under_an_ordinary_user(scripts, tmp_path):
    with unprivileged(scripts, tmp_path / "cluster") as cluster:
        runner = cluster.nodes("runner")[0]["pid"]
        script = scripts.write(f"""{LOOKING}
    import ctypes, subprocess
    print(os.getuid(), os.getgid(), ctypes.CDLL(None).umount2(os.fsencode(sys.argv[1] + "/cluster.toml"), 2))
    for pid in {runner}, os.getppid():
        print(repr(read(f"/proc/{{pid}}/root{{sys.argv[1]}}/cluster.toml") + read(f"/proc/{{pid}}/environ")))
    print(subprocess.check_output(["cat", sys.argv[1] + "/cluster.toml"]))
    from agent_tools import ask
    for word in "abc":
        ask(word)
        """)
        scripts.sim.script(["hold"] * 3, tool="ask", run="hidden")
        with ThreadPoolExecutor(1) as pool:
            done = pool.submit(scripts.submit, cluster, script, cluster.dir, run="hidden")
            try:  # The shadow works in there too.
                scripts.sim.wait_for(lambda log: done.done() or len(log) == 3, "hidden")
            finally:
                scripts.sim.release()
        assert (done.result().code, done.result().stdout) == (0, "False []\n1234 1234 -1\n''\n''\nb''\n")

        package = tmp_path / "package"
        package.mkdir()
        (package / "pyproject.toml").write_text('[build-system]\nrequires=[]\nbuild-backend="b"\nbackend-path=["."]')
        (package / "b.py").write_text(f"raise SystemExit('it has %d bytes' % len(open('{cluster.config}').read()))")
        script = scripts.write(f'# /// script\n# dependencies = ["package @ {package.as_uri()}"]\n# ///\n')
        assert "it has 0 bytes" in scripts.submit(cluster, script, env={"UV_NO_CACHE": "1"}).stderr


@needs_namespaces
@pytest.mark.parametrize("is_shared", [False, True], ids=["own", "shared"])
def test_the_secret_stays_hidden_when_its_file_is_replaced(scripts, tmp_path, is_shared):
    """The folder is shared if it was there before the cluster."""
    source = "import os, sys\nos.system(sys.argv[2])\n" + textwrap.dedent(LOOKING)
    script = scripts.write(source + 'print([read(f"{sys.argv[1]}/{name}") for name in sys.argv[3:]])')
    os.mkfifo(pipe := tmp_path / "pipe")
    if is_shared:
        (tmp_path / "cluster").mkdir()
    with running_cluster(tmp_path / "cluster", "--runners=1", "--gateways=1") as cluster, ThreadPoolExecutor(1) as pool:
        (cluster.dir / "notes").write_text("notes")
        shutil.copy(cluster.config, cluster.dir / "cluster.toml~")
        done = pool.submit(scripts.submit, cluster, script, cluster.dir, f"cat {pipe}", "notes", "cluster.toml~", "new")
        with open(pipe, "w"):
            layout.set_quotas(load(cluster.dir), {})
            shutil.copy(cluster.config, cluster.dir / "new")
        assert done.result().stdout == "False []\n['notes', '', '']\n"


WITHOUT_NAMESPACES = ["unshare", "--map-root-user", "setpriv", "--bounding-set=-sys_admin"]  # As root is in Docker.


@needs_namespaces
def test_a_runner_that_cannot_hide_the_secret_starts_only_if_scripts_are_trusted(scripts, tmp_path):
    node, program = ("cluster", "node", "runner1", "--dir"), [*WITHOUT_NAMESPACES, *LOOKAHEAD]
    Cluster(tmp_path / "wary").command("init")
    refused = scripts.cli(*node, tmp_path / "wary", program=program)
    assert refused.code and "trust_scripts = true" in refused.stderr and "Traceback" not in refused.stderr
    with running_cluster(tmp_path / "trusting", "--runners=1", "--gateways=1", "--trust-scripts") as cluster:
        script = scripts.write(LOOKING)
        assert scripts.submit(cluster, script, cluster.dir).stdout == "False []\n", "it is hidden where it can be"
        cluster.command("stop", "runner1")
        scripts.start(*node, cluster.dir, program=program, stderr=None)
        assert scripts.submit(cluster, script, cluster.dir).stdout.startswith("True ")


def test_the_authority_that_browsers_get_vouches_only_for_the_gateways(tmp_path):
    config = layout.create(tmp_path, tls=True, hosts={"gateway1": "10.1.2.3", "gateway2": "gateway.test"})
    browser = ssl.create_default_context(cadata=Cluster(tmp_path).command("certificate"))

    def visit(node):
        there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = browser.wrap_bio(back, there, server_hostname=node.host)
        server = tls.server_context(config, node).wrap_bio(there, back, server_side=True)
        for side in client, server:
            with pytest.raises(ssl.SSLWantReadError):
                side.do_handshake()
        client.do_handshake()

    for gateway in config.of_role("gateway"):
        visit(gateway)
    for host in "bank.test", "10.1.2.4":
        with pytest.raises(ssl.SSLCertVerificationError, match="permitted subtree"):
            visit(config.node("gateway1")._replace(host=host))


def test_what_a_run_was_given_printed_and_parked_on_is_in_no_backup(cluster, scripts, tmp_path):
    word, run, client, file = "w" + uuid.uuid4().hex, uuid.uuid4().hex, Client(cluster.config), tmp_path / "backup"
    script = scripts.write("""
        import os, sys
        print(sys.argv[1], input(), flush=True)
        print(sys.argv[1], file=sys.stderr, flush=True)
        os.system(f"kill -9 $PPID # {sys.argv[1]}")
    """)
    done = scripts.submit(cluster, script, word, options=["--run-id", run], stdin=word)
    assert (done.code, done.stdout) == (75, f"{word} {word}\n") and word in client.show(run).ending.park.reason
    client.settle(run, done=True, value=0)  # Its history keeps the reason.
    assert client.wait(run).code == 0

    config = load(cluster.dir)
    for path in f"/runs?q={word[:9].upper()}", f"/run?id={run}":
        page = ask(config.node("gateway1"), "api", path, Authorization=f"Bearer {config.secret}")[1].decode()
        assert run in page and word in page
    cluster.command("backup", file)
    dump = subprocess.check_output([postgres_folder() / "pg_restore", "--file=-", file], text=True)
    assert run in dump and word not in dump and word.encode().hex() not in dump
