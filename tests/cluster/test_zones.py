"""How nodes are spread over zones, and get ports of their own."""

import subprocess
import sys
from collections import Counter

import pytest

from lookahead.cluster import layout, ports
from lookahead.cluster.zones import weak_spots
from lookahead.core.config import load
from lookahead.core.errors import UsageError

pytestmark = pytest.mark.processes

CHOOSES_AMONG = """
import sys
from lookahead.cluster import ports
ports._BLOCKS = [int(sys.argv[1])]
print(next(ports.free_ports(sys.argv[2])))
"""


def test_each_role_is_spread_over_the_zones_and_new_runners_fill_the_gaps(tmp_path):
    config = layout.create(tmp_path, runners=4, zones=3, hosts={"runner2": "127.0.0.2"})
    for role in ("store", "etcd", "gateway", "relay"):
        assert [node.zone for node in config.of_role(role)] == ["zone1", "zone2", "zone3"]
    assert not list(weak_spots(config))
    config = layout.add_nodes(config, "runner", 2)
    assert set(Counter(node.zone for node in config.of_role("runner")).values()) == {2}
    assert layout.add_nodes(config, "runner", 1, "127.0.0.2").nodes[-1].zone == "zone2"
    assert layout.add_nodes(config, "runner", 1, zone="us-east-1a").nodes[-1].zone == "us-east-1a"
    with pytest.raises(UsageError, match="a zone's name is"):
        layout.add_nodes(config, "runner", 1, zone="<b>")


def test_a_layout_that_would_not_survive_a_zone_is_warned_of(scripts, tmp_path):
    made = scripts.cli("cluster", "init", "--zones", 2, "--dir", tmp_path / "cluster")
    assert made.code == 0 and "loss of zone1, which has 2 of its 3 store nodes" in made.stderr
    assert "gateway" not in made.stderr and load(tmp_path / "cluster").node("runner2").zone == "zone2"
    assert "zone2" in scripts.cli("cluster", "ps", "--dir", tmp_path / "cluster").stdout
    assert "--zones differs" in scripts.cli("cluster", "up", "--zones", 3, "--dir", tmp_path / "cluster").stderr


def test_ports_that_are_not_bound_yet_are_kept_from_a_command_with_another_temporary_folder(tmp_path, monkeypatch):
    first = layout.create(tmp_path / "starting").node("etcd1").ports["client"]
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    rival = subprocess.run([sys.executable, "-c", CHOOSES_AMONG, str(first), tmp_path], capture_output=True, text=True)
    assert "no free ports" in rival.stderr and not rival.stdout


def test_a_block_that_is_still_being_handed_out_is_kept_however_many_are_chosen_later(tmp_path):
    first = next(in_use := ports.free_ports(tmp_path))
    for _ in range(ports._MOST_HOLDS):
        next(ports.free_ports(tmp_path))
    rival = subprocess.run([sys.executable, "-c", CHOOSES_AMONG, str(first), tmp_path], capture_output=True, text=True)
    assert "no free ports" in rival.stderr and next(in_use) == first + 1
