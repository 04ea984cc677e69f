"""A real cluster on this machine, driven through its commands."""

import json
import shutil
import subprocess
from contextlib import contextmanager

from support.scripts import LOOKAHEAD


class Cluster:
    def __init__(self, folder):
        self.dir, self.config = folder, folder / "cluster.toml"

    def command(self, *arguments):
        """The output of `lookahead cluster ARGUMENTS`, which must succeed."""
        command = [*LOOKAHEAD, "cluster", *map(str, arguments), "--dir", str(self.dir)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=240)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def nodes(self, role=None):
        return [node for node in json.loads(self.command("ps", "--json")) if role in (None, node["role"])]


def discard_disks(folder):
    """Free the 450 MB that a stopped cluster holds. Its logs stay."""
    shutil.rmtree(folder / "data", ignore_errors=True)


@contextmanager
def running_cluster(folder, *flags):
    cluster = Cluster(folder)
    try:
        cluster.command("up", *flags)
        yield cluster
    finally:
        if cluster.config.exists():
            cluster.command("down")
        discard_disks(folder)
