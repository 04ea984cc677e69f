"""Relays on a real cluster. tests/relay has the same faults at every point, on a virtual clock."""

import signal
import socket
from urllib.request import Request, urlopen

import psutil
from support.waiting import wait_until

from lookahead.core.config import load
from lookahead.core.errors import PARKED

TWICE = "print(notify('first'), notify('second'))"


def hold_first(clustered):
    clustered.steps("hold", match="first")
    clustered.start(TWICE)
    clustered.await_call("first")


def test_relays_that_drain_finish_their_calls_and_gateways_stand_in_for_them(clustered):
    nodes, relays = clustered.nodes, clustered.nodes.named("relay")
    hold_first(clustered)
    nodes.signal(relays, signal.SIGTERM)
    [state] = wait_until(lambda: len(left := [it for it in map(nodes.nodes().get, relays) if it["pid"]]) == 1 and left)
    wait_until(lambda: nodes.nodes()[state["name"]]["state"] == "draining")
    clustered.scripts.sim.release()
    wait_until(lambda: not nodes.nodes()[state["name"]]["pid"])
    assert clustered.finish() == "200 200\n" and len(clustered.calls()) == 2


def test_a_side_effect_that_had_not_left_when_its_runner_died_is_made_anew(clustered):
    def is_connecting():
        pids = (node["pid"] for node in nodes.nodes().values() if node["role"] == "relay")
        return any(each.raddr == address for pid in pids for each in psutil.Process(pid).net_connections())

    with socket.create_server(("127.0.0.1", 0), backlog=0) as server, socket.create_connection(server.getsockname()):
        address, nodes = server.getsockname(), clustered.nodes  # The backlog is full, so connecting takes a while.
        server.settimeout(200)
        clustered.start("print(http.post('http://{}:{}').status_code)".format(*address))
        wait_until(is_connecting)
        clustered.crash()
        wait_until(lambda: not is_connecting())
        server.listen(8), server.accept()[0].close()
        clustered.resume()
        with server.accept()[0] as connection:
            connection.recv(1 << 16), connection.sendall(b"HTTP/1.1 204 Fine\r\n\r\n")
            assert clustered.finish() == "204\n"


def test_a_run_cannot_be_settled_while_its_paused_relay_has_the_call_and_goes_on_when_that_wakes(clustered):
    hold_first(clustered)
    clustered.nodes.signal(relays := clustered.nodes.named("relay"), signal.SIGSTOP)
    clustered.finish(PARKED)
    refusal = clustered.cli("settle", "--not-done")
    assert refusal.code and "relay" in refusal.stderr and "may be only paused" in refusal.stderr
    clustered.scripts.sim.release()
    clustered.nodes.signal(relays, signal.SIGCONT)
    clustered.await_call("second")
    clustered.start()
    assert clustered.finish() == "200 200\n" and len(clustered.calls()) == 2


def test_gateways_relay_for_a_file_that_lists_no_relay_and_one_can_be_added_at_any_time(own_cluster, clustered):
    def sent_by(relay):
        config = load(cluster.config)
        request = Request(config.api_urls[0] + "/metrics", headers={"Authorization": f"Bearer {config.secret}"})
        with urlopen(request) as page:
            return f'lookahead_relay_events_total{{event="side_effects",node="{relay}"}}' in page.read().decode()

    with own_cluster("--runners=1", "--gateways=1", "--relays=0") as cluster:
        clustered.flags, clustered.nodes = ["--cluster", cluster.config], cluster
        hold_first(clustered)
        clustered.crash()
        wait_until(lambda: sent_by("gateway1"))
        assert cluster._cluster("add-relays").split() == ["relay1"]
        clustered.scripts.sim.release()
        clustered.resume()
        assert clustered.finish() == "200 200\n" and len(clustered.calls()) == 2
        wait_until(lambda: sent_by("relay1"))
