"""cluster.toml: what people save is read, and each mistake names its remedy."""

import os
import subprocess
import sys

import pytest

from lookahead.cli.cluster import cluster
from lookahead.cluster import layout, programs
from lookahead.core.config import Quota, load
from lookahead.core.errors import UsageError

pytestmark = pytest.mark.processes


@pytest.fixture
def path(tmp_path):
    layout.create(tmp_path / "é f", runners=1, gateways=1, quotas={"model": Quota(5, True, 60)})
    return tmp_path / "é f/cluster.toml"


def test_a_new_config_is_private_and_on_loopback(path):
    config = load(path.parent)
    assert path.stat().st_mode & 0o077 == path.parent.stat().st_mode & 0o077 == 0
    assert {node.listen for node in config.nodes} == {"127.0.0.1"}
    assert config.quotas == {"model": Quota(5, True, 60, None)}
    assert not config.tls
    assert config.secret not in repr(config) + config.conninfo()


def test_stopped_clusters_do_not_share_ports(tmp_path, monkeypatch):
    monkeypatch.setattr(layout.tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr("lookahead.cluster.ports._BLOCKS", range(10240, 10240 + 60 * 32, 32))
    monkeypatch.setattr("lookahead.cluster.ports._hold", lambda *_: True)  # As if each command had ended.
    configs = [layout.create(tmp_path / str(number)) for number in range(30)]
    ports = [port for config in configs for node in config.nodes for port in node.ports.values()]
    assert len(set(ports)) == len(ports)


def test_a_host_beyond_loopback_turns_tls_on(tmp_path):
    assert layout.create(tmp_path, hosts={"runner2": "192.0.2.1"}).tls


def test_a_byte_order_mark_crlf_and_comments_survive_an_edit(path):
    before = load(path)
    path.write_bytes(b"\xef\xbb\xbf# ours\r\n" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert load(path) == before
    after = layout.remove_nodes(layout.add_nodes(before, "runner", 2), ["runner1"])
    assert [node.name for node in after.of_role("runner")] == ["runner2", "runner3"]
    assert path.read_text().startswith("# ours")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("version = 1", "version = 2", "reads version 1"),
        ("version = 1", "", "version is missing: add it"),
        ("version = 1", "version = ", "not valid TOML.*line 2"),
        ("version = 1", "version = 1\nkeep_run_hours = 1", "did you mean keep_runs_hours"),
        ("version = 1", "version = 1\npostgres = 'host=x'", "remove the store nodes"),
        ('secret = "', 'secret = "short" # ', "openssl rand"),
        ("slots = 5", "slots = 0", r"\[quotas.model\]: slots is 0: make it more than 0"),
        ("slots = 5", "slots = true", "slots must be a whole number"),
        ("[quotas.model]", "[quotas]", r"\[quotas\]: slots must be a \[table\]"),
        ('role = "runner"', 'role = "runer"', "did you mean runner"),
        ('role = "runner"', 'role = "runner"\ndata = "data/store1"', "store1 and runner1 both use"),
        ("[nodes.runner1]", '[nodes."../x"]', "rename it"),
        ('host = "127.0.0.1"', 'host = "http://a:1"', "leave out any scheme"),
        ("api_port = ", "api_port = 9", "use a port from 1 to 65535"),
    ],
)
def test_a_mistake_names_its_remedy(path, old, new, message):
    path.write_text(path.read_text().replace(old, new, 1))
    with pytest.raises(UsageError, match=message):
        load(path)


def test_a_missing_file_or_node_says_what_to_do(path):
    with pytest.raises(UsageError, match="lookahead cluster up"):
        load(path.with_name("other.toml"))
    with pytest.raises(UsageError, match="did you mean store"):
        load(path).node("store-1")


def test_a_missing_server_gives_its_install_command(monkeypatch):
    monkeypatch.setattr(programs.shutil, "which", lambda *_, **__: None)
    with pytest.raises(UsageError, match="apt-get install postgresql"):
        programs.postgres_folder()
    with pytest.raises(UsageError, match="apt-get install etcd-server"):
        programs.etcd_program()


def test_loading_imports_nothing_heavy(path):
    code = "import sys; from lookahead.core.config import load; load(sys.argv[1]).client_tls(); print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", code, path], capture_output=True, text=True, check=True).stdout
    assert not {"asyncio", "click", "cryptography", "psutil", "ssl"} & set(modules.split())


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can edit another user's file")
def test_root_adds_a_runner_for_systemd_and_the_nodes_can_still_read_the_file(path):
    os.chown(path, 1234, 5678)
    command = [sys.executable, "-m", "lookahead", "cluster", "add-runners", "--no-start", "--dir", path]
    assert subprocess.run(command, capture_output=True, text=True).stdout == "runner2\n"
    assert (path.stat().st_uid, path.stat().st_gid, path.stat().st_mode & 0o777) == (1234, 5678, 0o600)
    assert not (path.parent / "run").exists()


def test_up_keeps_the_limits_that_it_is_not_given(tmp_path, monkeypatch):
    monkeypatch.setattr("lookahead.cluster.control.up", lambda config: None)
    for options in "--quota=model=16,600rpm --cancellable=model", "--quota=model=32", "--quota=model=9000tpm":
        cluster.main(["up", "--dir", str(tmp_path), *options.split()], standalone_mode=False)
    assert load(tmp_path).quotas == {"model": Quota(32, True, 600, 9000)}


@pytest.mark.parametrize("command", ["start", "stop", "restart"])
def test_another_machines_node_is_left_to_that_machine(tmp_path, monkeypatch, command):
    layout.create(tmp_path, runners=1)
    monkeypatch.setattr("lookahead.cluster.control.is_here", lambda node: node.role != "runner")
    monkeypatch.setattr("lookahead.cluster.control._launch", lambda *_: pytest.fail("it started a second runner1"))
    with pytest.raises(UsageError, match="not on this machine"):
        cluster.main([command, "runner1", "--dir", str(tmp_path)], standalone_mode=False)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act for another user")
@pytest.mark.parametrize("command", ["up", "start runner1", "restart runner1", "rotate-secret"])
def test_root_starts_no_node_of_another_user(path, monkeypatch, command):
    os.makedirs(data := load(path).node("runner1").data)
    os.chown(data, 1234, 1234)
    monkeypatch.setattr(subprocess, "Popen", lambda *_, **__: pytest.fail("it started a node"))
    with pytest.raises(UsageError, match="belongs to the user with id 1234"):
        cluster.main([*command.split(), "--dir", str(path)], standalone_mode=False)


def test_a_linked_file_stays_linked_through_a_rotation(path, tmp_path):
    path.symlink_to(real := path.rename(tmp_path / "kept.toml"))
    rotated = layout.adopt_secret(layout.stage_secret(load(path)))
    assert path.is_symlink() and load(real).secret == rotated.secret
