"""The stores, settings and backups of every release still work, with an archive and after a rotation."""

import gzip
import subprocess
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
import tomlkit
from support.clusters import Cluster, running_cluster
from support.replicas import Replicas

from lookahead import Client
from lookahead.cluster import layout
from lookahead.cluster.programs import postgres_folder
from lookahead.core.config import load

RELEASED = Path(__file__).with_name("released")
SECRET = "the-secret-of-the-stored-cluster"
FOREVER = "keep_runs_hours = inf\n"  # The stored runs grow older each day.


def check_runs(cluster):
    """The server that these runs called is gone, so they can end only on their saved results."""
    client = Client(cluster.config)
    assert len(client.list()) == 6 and client.logs("finished")[0].endswith(b"told\nended\n")
    assert client.resume("queued").state == client.resume("running").state == "parked"
    assert client.wait(client.settle("queued", done=False).id).stdout == b"sealed\nended\n"
    assert (client.show("cancelled").state, client.resume("cancelled").state) == ("cancelled", "parked")
    client.settle("cancelled", done=False, force=True)  # Its runner's machine is gone.
    assert client.wait("cancelled").stdout.endswith(b"told\nended\n")


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_a_released_backup_is_restored_after_a_rotation(tmp_path, release):
    file = RELEASED / f"{release}.backup"
    with closing(Replicas()) as replicas:
        if not file.exists():
            replicas.sql(gzip.decompress((RELEASED / f"{release}.sql.gz").read_bytes()).decode())
            options = ["--format=custom", "--schema=lookahead", "--file", file := tmp_path / "released.backup"]
            subprocess.run([postgres_folder() / "pg_dump", *options, replicas.conninfo("postgres")], check=True)
        store = replicas.conninfo(replicas.new_database())
        config = layout.create(tmp_path / "cluster", runners=1, gateways=1, postgres=store)
        Path(config.path).write_text(FOREVER + Path(config.path).read_text().replace(config.secret, SECRET))
        Cluster(tmp_path / "cluster").command("rotate-secret")
        Cluster(tmp_path / "cluster").command("restore", file)
        with running_cluster(tmp_path / "cluster") as cluster:
            check_runs(cluster)


@contextmanager
def client_of_store(backup, folder):
    """Give a client of a new cluster on the store of which this backup was made."""
    with closing(Replicas()) as replicas:
        options = ["--no-owner", f"--dbname={replicas.conninfo('postgres')}", RELEASED / backup]
        subprocess.run([postgres_folder() / "pg_restore", *options], check=True)
        config = layout.create(folder, runners=1, gateways=1, postgres=replicas.conninfo("postgres"))
        Path(config.path).write_text(FOREVER + Path(config.path).read_text().replace(config.secret, SECRET))
        with running_cluster(folder) as cluster:
            yield Client(cluster.config)


def test_a_store_of_the_last_release_opens_and_its_unfinished_runs_go_on(tmp_path):
    with client_of_store("0.3.0.backup", tmp_path) as client:
        assert client.wait("queued").stdout == b"sealed\nended\n"
        assert client.wait(client.resume("cancelled").id).stdout.endswith(b"told\nended\n")


def test_a_run_resumes_with_the_folder_that_the_last_release_saved(tmp_path):
    """`released/make_folder.py` has its script."""
    with client_of_store("0.3.0-folder.backup", tmp_path) as client:
        result = client.wait(client.resume("folder").id)
    assert result.code == 0, result
    assert result.stdout.split() == b"saved one two three 700 600000 b hard script.py soft".split()


def test_a_released_cluster_toml_starts_as_it_is_and_takes_an_archive(tmp_path):
    path = Path(layout.create(tmp_path / "cluster", runners=1, gateways=1).path)
    free, released = (tomlkit.parse(file.read_text()) for file in (path, RELEASED / "0.3.0.toml"))
    for name, node in released["nodes"].items():
        node.update({key: free["nodes"][name][key] for key in node if key.endswith("_port")})
    path.write_text(FOREVER + tomlkit.dumps(released))
    with running_cluster(tmp_path / "cluster") as cluster:
        assert not load(path).of_role("archive")
        assert cluster.command("add-archive") == "archive1\n"
        cluster.command("stop", "gateway1")
        cluster.command("restore", RELEASED / "0.3.0.backup")
        cluster.command("start", "gateway1")
        check_runs(cluster)
