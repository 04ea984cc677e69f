"""Runners join with an address and a token, are believed only about their own runs, and are forgotten afterwards."""

import asyncio
import re
import uuid
from contextlib import closing, suppress
from pathlib import Path

import httpx
import pytest
from support.clusters import running_cluster
from support.scripts import LOOKAHEAD
from support.waiting import until, wait_until

from lookahead import Client
from lookahead.client.token_gateways import TokenGateways
from lookahead.core.config import load
from lookahead.core.login import login
from lookahead.core.nodes import Bundle, Fetch, Hello
from lookahead.runner.roster import Roster

WITHOUT_NAMESPACES = ["unshare", "--map-root-user", "setpriv", "--bounding-set=-sys_admin"]  # As root is in Docker.
WORK = """
    from agent_tools import ask, notify
    first = ask("first")
    notify("log", first)
    open("made", "w").write("made")
    print(len([ask(f"{first} {number}") for number in range(3)]))
"""


@pytest.fixture(scope="module")
def bare(tmp_path_factory):
    """A cluster under TLS whose file lists no runner."""
    folder = tmp_path_factory.mktemp("bare") / "cluster"
    with running_cluster(folder, "--runners=1", "--gateways=2", "--tls") as cluster:
        cluster.command("remove", "runner1")
        new_token(cluster, "--team=red")
        yield cluster


@pytest.fixture
def cluster(bare):
    wait_until(lambda: not runners_of(bare) and not runners_of(bare, "gateway2"))
    return bare


def get(cluster, path, gateway="gateway1"):
    config = load(cluster.config)
    url, headers = config.api_url(config.node(gateway)) + path, {"Authorization": f"Bearer {config.secret}"}
    return httpx.get(url, headers=headers, verify=config.client_tls(), trust_env=False, timeout=60)


def runners_of(cluster, gateway="gateway1"):
    return set(get(cluster, "/readyz", gateway).json()["runners"])


def metric(cluster, name):
    found = re.search(rf"(?m)^lookahead_{name} (.*)", get(cluster, "/metrics").text)
    return found and float(found[1])


def url_of(cluster):
    return load(cluster.config).api_urls[0]


def new_token(cluster, *flags):
    return cluster.command("token", "create", *flags).strip()


def join(cluster, scripts, token, *flags, prefix=()):
    before = runners_of(cluster)
    words = "runner", "--url", url_of(cluster), "--data", uuid.uuid4().hex, *flags
    process = scripts.start(*words, env={"LOOKAHEAD_TOKEN": token}, program=[*prefix, *LOOKAHEAD])
    [process.name] = wait_until(lambda: (runners_of(cluster) & runners_of(cluster, "gateway2")) - before)
    return process


def submit(cluster, scripts, source=WORK, team=""):
    key, script = uuid.uuid4().hex, scripts.write(source)
    scripts.write((scripts.folder.parent / "tools/agent_tools.py").read_text(), "agent_tools.py")
    run = f"team:{team}/{key}" if team else key
    return Client(cluster.config).submit(script, env=scripts.sim.env(key), run_id=run)


def places_of(cluster, run):
    return [place.runner for place in Client(cluster.config).record(run).places.values()]


def test_a_runner_joins_for_the_queue_and_is_forgotten_when_it_has_left(cluster, scripts, tmp_path):
    client, file = Client(cluster.config), cluster.config.read_text()
    wait_until(lambda: metric(cluster, "runner_cores_needed") == metric(cluster, "runner_cores") == 0)
    runs = [submit(cluster, scripts, team=team) for team in ("", "red")]
    wait_until(lambda: metric(cluster, "runner_cores_needed") == 1)

    (tmp_path / "token").write_text(new_token(cluster, "--runner") + "\n")
    runner = join(cluster, scripts, "", "--token-file", tmp_path / "token")
    for number, run in enumerate(runs):
        assert client.wait(run).stdout == b"3\n"
        scripts.cli("files", "--cluster", cluster.config, "--into", tmp_path / str(number), run)
        assert (tmp_path / str(number) / "made").read_text() == "made"
    wait_until(lambda: metric(cluster, "runner_cores"))
    assert runner.name in get(cluster, "/metrics").text

    runner.terminate()
    assert runner.wait(120) == 0
    wait_until(lambda: runner.name not in get(cluster, "/metrics").text + get(cluster, "/nodes").text)
    assert cluster.config.read_text() == file


def test_half_of_the_runners_are_replaced_and_no_run_is_lost(cluster, scripts):
    token, client = new_token(cluster, "--runner"), Client(cluster.config)
    runners = [join(cluster, scripts, token, "--capacity=2") for _ in range(4)]
    held = WORK.replace('open("made"', 'from agent_tools import search; search("wait"); open("made"')
    scripts.sim.script(["hold"] * 8, tool="search")
    try:
        runs = [submit(cluster, scripts, held, team=f"team{number % 3}") for number in range(12)]
        keys = [run.partition("/")[2] for run in runs]
        wait_until(lambda: sum(entry["tool"] == "search" for key in keys for entry in scripts.sim.log(key)) >= 8)
        runners[0].terminate()
        runners[1].kill()
        for _ in range(2):
            join(cluster, scripts, token)
    finally:
        scripts.sim.release()
    assert [client.wait(run).stdout for run in runs] == [b"3\n"] * 12
    assert [sum(entry["tool"] == "notify" for entry in scripts.sim.log(key)) for key in keys] == [1] * 12
    assert sum(len(places_of(cluster, run)) > 1 for run in runs) >= 2
    assert runners[0].wait(120) == 0


def test_only_a_valid_join_token_lets_a_runner_in_or_stay(cluster, scripts):
    runner = join(cluster, scripts, token := new_token(cluster, "--runner"))
    cluster.command("token", "revoke", TokenGateways(login(url_of(cluster), token)).ask("join", "", "").identity.token)
    assert "revoked" in runner.communicate(timeout=120)[1] and runner.returncode == 2
    for wrong in token, new_token(cluster, "--team=red"), load(cluster.config).secret, "":
        refused = scripts.cli("runner", "--url", url_of(cluster), env={"LOOKAHEAD_TOKEN": wrong})
        assert refused.code == 2 and "token" in refused.stderr and "Traceback" not in refused.stderr


@pytest.mark.parametrize("change", [{"name": "runner1"}, {"team": ""}, {"token": ""}])
async def test_a_membership_is_good_for_one_identity(cluster, change):
    token = new_token(cluster, "--runner", "--team=red")
    membership = TokenGateways(login(url_of(cluster), token)).ask("join", "host", "disk")
    with closing(await Roster(membership).connect("gateway1")) as channel:
        channel.start((heard := []).append)
        channel.send(Hello(machine="", capacity=1, **membership.identity._asdict() | change))
        await asyncio.wait_for(channel.closed, 120)
    assert heard == []


async def test_a_runner_gets_no_folder_of_a_run_that_it_was_not_given(cluster, scripts):
    client = Client(cluster.config)
    shipment = client.pack(scripts.write("pass"))
    client.cancel(client.submit(shipment))
    folder = shipment.hash
    membership = TokenGateways(login(url_of(cluster), new_token(cluster, "--runner"))).ask("join", "host", "disk")
    with closing(await Roster(membership).connect("gateway1")) as channel:
        channel.start((heard := []).append)
        channel.send(Hello(machine="", capacity=1, **membership.identity._asdict()))
        channel.send(Fetch(folder))
        assert await until(lambda: [each for each in heard if type(each) is Bundle]) == [(folder, None)]


def test_a_runner_that_cannot_keep_scripts_apart_takes_one_teams_runs(cluster, scripts):
    client, token = Client(cluster.config), new_token(cluster, "--runner")
    common = join(cluster, scripts, token, prefix=WITHOUT_NAMESPACES)
    reds = join(cluster, scripts, new_token(cluster, "--runner", "--team=red"), prefix=WITHOUT_NAMESPACES)
    runs = {team: [submit(cluster, scripts, "pass", team) for _ in range(3)] for team in ("blue", "red", "")}
    for team, runner in ("red", reds), ("", common), ("blue", None):
        runner = runner or join(cluster, scripts, token)
        assert [(client.wait(run).code, places_of(cluster, run)) for run in runs[team]] == [(0, [runner.name])] * 3


def holds_any(pid, secrets):
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for start, end in re.findall(r"(?m)^(\w+)-(\w+) rw", Path(f"/proc/{pid}/maps").read_text()):
            with suppress(OSError):
                memory.seek(int(start, 16))
                data = memory.read(int(end, 16) - int(start, 16))
                if any(secret in data for secret in secrets):
                    return True
    return False


def test_no_runner_holds_a_secret_and_all_find_a_new_gateway_and_outlast_a_rotation(cluster, scripts):
    joined = join(cluster, scripts, new_token(cluster, "--runner"))
    listed = cluster.command("add-runners").strip()
    try:
        config, pids = load(cluster.config), {node["name"]: node["pid"] for node in cluster.nodes()}
        assert {Client(config).wait(submit(cluster, scripts)).code for _ in range(4)} == {0}
        keys = [config.data_keys(purpose)[0] for purpose in ("folders", "records", "environment")]
        secrets = [config.secret.encode(), config.key("postgres").hex().encode(), *keys]
        for pid in joined.pid, pids[listed]:
            assert holds_any(pid, config.data_keys("folder paths")), "the search does see what a runner has"
            assert not holds_any(pid, secrets)

        assert cluster.command("add-gateway") == "gateway3\n"
        wait_until(lambda: runners_of(cluster, "gateway3") == {joined.name, listed})
        assert {node["name"]: node["pid"] for node in cluster.nodes()}.items() > pids.items()
    finally:
        cluster.command("remove", listed)
    cluster.command("rotate-secret")
    assert Client(cluster.config).wait(submit(cluster, scripts)).code == 0
