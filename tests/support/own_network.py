"""Run in a new network with no way out: a cluster that serves other machines, and what its scripts reach."""

import os
import socket
import subprocess
import sys
import threading
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from lookahead import Client
from support.clusters import Cluster, running_cluster
from support.teams import Team

PUBLIC, PUBLIC_6, LISTED = "93.184.216.34", "2606:2800::34", "10.9.1.1"
CLOSED = "127.0.0.1", "::1", "169.254.7.7", "10.9.0.1", "fd12::1", "93.184.215.1"  # The last is the machine's own.
SCRIPT = """
import socket, subprocess, sys, time, urllib.request

def reach(way, url):
    if way == "command":
        return not subprocess.run(["curl", "-sg", url + way]).returncode
    try:
        urllib.request.urlopen(url + way, b"" if way == "effect" else None).read()
    except OSError:
        pass

who, *hosts = sys.argv[1:]
while not reach("command", f"http://[{hosts[0]}]:8000/ready/"):  # IPv6 takes a moment to come up.
    time.sleep(0.2)
for host in hosts:
    for way in "command", "effect", "read":
        reach(way, f"http://{f'[{host}]' if ':' in host else host}:8000/{who}/")
reach("command", f"http://tools.example:8000/{who}/named-")
"""
heard = defaultdict(set)


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        heard[self.path].add(self.connection.getsockname()[0].removeprefix("::ffff:"))
        self.send_response_only(204)
        self.end_headers()

    do_POST = do_GET


class Server(ThreadingHTTPServer):
    address_family = socket.AF_INET6


def resolve(server):
    """Give every name the listed address."""
    while True:
        query, asker = server.recvfrom(512)
        answer = bytes.fromhex("c00c 0001 0001 00000001 0004") + socket.inet_aton(LISTED) if query[-3] == 1 else b""
        server.sendto(query[:2] + bytes([0x81, 0x80, 0, 1, 0, bool(answer), 0, 0, 0, 0]) + query[12:] + answer, asker)


def main(folder):
    steps = ["link set lo up", *(f"address add {host} dev lo" for host in CLOSED[2:])]
    steps += [f"route add local {host} dev lo" for host in (PUBLIC, PUBLIC_6, LISTED)]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(steps), text=True, check=True)
    (folder / "resolv.conf").write_text("nameserver 127.0.0.53\n")
    subprocess.run(["mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf"], check=True)
    (names := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.53", 53))
    threading.Thread(target=resolve, args=[names], daemon=True).start()
    threading.Thread(target=Server(("::", 8000), Handler).serve_forever, daemon=True).start()
    (script := folder / "code/script.py").parent.mkdir()
    script.write_text(SCRIPT)
    os.environ.update(LOOKAHEAD_TEAM_NETWORKS=f"{LISTED},169.254.7.7", no_proxy="*", LOOKAHEAD_STATE=f"{folder}/state")
    Cluster(folder / "cluster").command("init", "--gateways=1", "--runners=1", "--host=gateway1=10.9.0.1")
    with running_cluster(folder / "cluster") as cluster:
        opened = PUBLIC_6, PUBLIC, LISTED
        for who, client in ("operator", Client(str(cluster.config))), ("team", Team(cluster, "red").client):
            done = client.run(script, [who, *opened, *CLOSED], prefetch=["GET *"], time_limit=120)
            assert done.code == 0, done
            expected = {*opened, *(CLOSED if who == "operator" else ())}
            assert [heard[f"/{who}/{way}"] for way in ("command", "effect", "read")] == [expected] * 3, heard
            assert heard[f"/{who}/named-command"] == {LISTED}


if __name__ == "__main__":
    main(Path(sys.argv[1]))
