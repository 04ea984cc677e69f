"""A PostgreSQL primary and one synchronous standby, with nothing to manage them: the test decides what fails."""

import itertools
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import psycopg

from lookahead.cluster.ports import free_ports
from lookahead.cluster.programs import postgres_folder

_USER = "nobody" if os.getuid() == 0 else None
_MEMORY, _AMPLE_BYTES = "/dev/shm", 30 << 30
_SETTINGS = "listen_addresses='127.0.0.1'\nunix_socket_directories=''\nsynchronous_standby_names='ANY 1 (*)'\n"
# pg_ctl detaches a server, so it would outlive a test run that is killed. This ends them once its input is closed.
_SWEEP = 'read -r _; for data in "$1"/*/; do "$0" stop -D "$data" -m immediate; done; rm -rf "$1"'

# Outside the range that the kernel hands out, where another program could take a stopped server's port.
_reservation = tempfile.TemporaryDirectory(prefix="ports-")  # The ports are this process's for as long as it exists.
free_port = free_ports(Path(_reservation.name)).__next__


def _memory_if_ample():
    """No test cuts these servers' power, so a disk would add only its stalls. A benchmark keeps the disk."""
    if "PYTEST_CURRENT_TEST" in os.environ and os.access(_MEMORY, os.W_OK):
        return _MEMORY if shutil.disk_usage(_MEMORY).free > _AMPLE_BYTES else None
    return None


class Replicas:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="replicas", dir=_memory_if_ample()))
        if _USER:
            shutil.chown(self.folder, _USER)
        self._sweeper = subprocess.Popen(
            ["sh", "-c", _SWEEP, postgres_folder() / "pg_ctl", self.folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            user=_USER,
            start_new_session=True,
        )
        self.ports = {"primary": free_port(), "standby": free_port()}
        self._names = itertools.count()
        self._run("initdb", "-D", "primary", "-U", "test", "-A", "trust", "--no-sync", "-E", "UTF8", "--locale=C")
        with open(self.folder / "primary/postgresql.conf", "a") as settings:
            settings.write(_SETTINGS)
        self.start("primary")
        self._run(
            "pg_basebackup", "-D", "standby", "-R", "-N", "-c", "fast", "-d", self.conninfo("postgres", "primary")
        )
        self.start("standby")

    def _run(self, program, *args):
        command = [postgres_folder() / program, *args]
        subprocess.run(command, cwd=self.folder, user=_USER, check=True, stdout=subprocess.DEVNULL)

    def start(self, name):
        self._run("pg_ctl", "start", "-D", name, "-l", f"{name}.log", "-o", f"-p {self.ports[name]}")

    def stop(self, name):
        if (self.folder / name / "postmaster.pid").exists():
            self._run("pg_ctl", "stop", "-D", name, "-m", "immediate")

    def promote(self):
        """The standby becomes a second primary, with a standby of its own. The old one is left running."""
        self._run("pg_ctl", "promote", "-D", "standby")
        self.ports["third"] = free_port()
        self._run("pg_basebackup", "-D", "third", "-R", "-N", "-c", "fast", "-d", self.conninfo("postgres", "standby"))
        self.start("third")

    def conninfo(self, database, *names):
        ports = [str(self.ports[name]) for name in names or self.ports]
        return f"host={','.join('127.0.0.1' for _ in ports)} port={','.join(ports)} user=test dbname={database}"

    def sql(self, statement, database="postgres", server="primary"):
        """This does not wait for the standby."""
        options = "-c synchronous_commit=local -c search_path=lookahead"
        with psycopg.connect(self.conninfo(database, server), autocommit=True, options=options) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def new_database(self):
        name = f"test{next(self._names)}"
        self.sql(f"CREATE DATABASE {name}")
        return name

    def close(self):
        self._sweeper.communicate(b"\n")
