"""The settings of PostgreSQL and Patroni on one store node."""

from __future__ import annotations

import shlex
import sys
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
from psycopg.conninfo import conninfo_to_dict

from lookahead.cluster import leader_key, programs, slots
from lookahead.core.config import Config, Node, is_loopback, join_address

# Every commit waits while a new file of the log is filled with zeros, first at the primary and then at the standbys.
LOG_FILE_MEGABYTES = 2


def postgres_parameters(config: Config, credentials: Path) -> dict[str, str | int]:
    replicas = ", ".join(f'"{node.name}"' for node in config.of_role("store"))
    parameters: dict[str, str | int] = {
        # Fixed, so that no failure of Patroni or etcd can let a commit through on one copy.
        "synchronous_standby_names": f"ANY 1 ({replicas})",
        "synchronous_commit": "on",
        "restart_after_crash": "off",  # A recovery may end early, at damage to the log. Only the gate can tell.
        "unix_socket_directories": "",
        "dynamic_shared_memory_type": "mmap",  # Inside the data folder, so a killed node leaves none behind.
        "max_connections": 500,
        "shared_buffers": "256MB",
        "max_wal_size": "4GB",
        "min_wal_size": "1GB",  # Old files are kept for reuse up to this, which needs no filling.
        "wal_buffers": "16MB",  # The default would be one file.
        "wal_keep_size": "1GB",
        "max_slot_wal_keep_size": f"{slots.MOST_MEGABYTES}MB",
        "wal_log_hints": "on",
        # After a checkpoint, vacuum logs each page that it marks in full, and commits queue behind those pages on
        # their way to the standbys. This holds it to 20 to 40 MB a second, which just keeps up with 10,000 results.
        "vacuum_cost_page_hit": 10,
        "wal_compression": "on",  # Of those whole pages, most of which are of an index.
        "backend_flush_after": "1MB",  # Or gigabytes would wait in the kernel, to be written at a checkpoint's end.
        # A reader on a standby, such as pg_dump, needs rows that vacuum would remove, so the primary keeps them. If it
        # still holds up replay it is cancelled, well before the replica could be taken for stuck.
        "hot_standby_feedback": "on",
        "wal_receiver_status_interval": "1s",  # Until a standby's next word, the primary keeps each version of a row.
        "max_standby_streaming_delay": "5s",
        "max_standby_archive_delay": "5s",
        "wal_retrieve_retry_interval": "200ms",
        "wal_receiver_timeout": "10s",
        "wal_sender_timeout": "10s",
        "tcp_keepalives_idle": 10,
        "tcp_keepalives_interval": 5,
        "tcp_keepalives_count": 3,
        "log_checkpoints": "off",
        "log_error_verbosity": "terse",  # The details of an error quote rows.
    }
    if _has_machines_of_its_own(config):
        parameters |= {
            # The rows of live runs stay here until they are sealed. Otherwise each is written out, and read again.
            "shared_buffers": f"{min(max(_memory() // 8 >> 20, 256), 8192)}MB",
            "bgwriter_lru_maxpages": 1000,  # Or saves would have to write other pages out, to make room for their own.
            "bgwriter_lru_multiplier": 4,
            "autovacuum_naptime": "10s",  # Queues and heartbeats leave dead rows, which each later statement passes.
        }
    if config.tls:
        parameters |= {"ssl": "on", "ssl_cert_file": str(credentials), "ssl_key_file": str(credentials)}
    return parameters


def _has_machines_of_its_own(config: Config) -> bool:
    hosts = [node.host for node in config.of_role("store")]
    return len(set(hosts)) == len(hosts) and not any(map(is_loopback, hosts))


def _memory() -> int:
    """Return the bytes of this machine, or of the container."""
    with suppress(OSError, ValueError):
        return min(psutil.virtual_memory().total, int(Path("/sys/fs/cgroup/memory.max").read_text()))
    return int(psutil.virtual_memory().total)


def as_file(parameters: Mapping[str, object]) -> str:
    """Write parameters as the text of a postgresql.conf."""
    quoted = {name: str(value).replace("\\", "\\\\").replace("'", "''") for name, value in parameters.items()}
    return "".join(f"{name} = '{value}'\n" for name, value in quoted.items())


def access_rules(config: Config) -> list[str]:
    kind = "hostssl" if config.tls else "host"
    return [f"{kind} {database} all all scram-sha-256" for database in ("all", "replication")]


def patroni_settings(config: Config, node: Node, pgdata: Path, authority: Path, credentials: Path) -> dict[str, Any]:
    login = conninfo_to_dict(config.conninfo(node))
    user = {key: login[key] for key in login.keys() - {"host", "port", "user", "dbname"}}
    user["username"] = login["user"]
    parameters = postgres_parameters(config, credentials)
    certificates = {"certfile": str(credentials), "keyfile": str(credentials)}
    ask_to_promote = [sys.executable, "-I", "-S", str(Path(__file__).with_name("promote.py"))]
    # Patroni stays with the first that answers, and takes up to 2.3 s to leave one that is lost with another zone.
    members = sorted(config.of_role("etcd"), key=lambda member: (member.zone != node.zone, member.host != node.host))
    return {
        "scope": leader_key.SCOPE,
        "name": node.name,
        "log": {"level": "INFO", "deduplicate_heartbeat_logs": True},
        "watchdog": {"mode": "off"},
        "restapi": {
            "listen": join_address(node.listen, node.ports["patroni"]),
            "connect_address": node.address("patroni"),
            "cafile": str(authority),
            "verify_client": "required",
            **certificates,
        },
        "ctl": {"cacert": str(authority), **certificates},
        "etcd3": {
            "hosts": [member.address("client") for member in members],
            "use_proxies": True,  # The members are known, so do not discover them.
            "protocol": "https",
            "cacert": str(authority),
            "cert": str(credentials),
            "key": str(credentials),
        },
        "bootstrap": {
            "dcs": {
                "ttl": leader_key.TTL,
                "loop_wait": 1,
                "retry_timeout": 4,
                "primary_start_timeout": 0,
                "failsafe_mode": True,
                "max_timelines_history": 10,
                "ignore_slots": [{"type": "physical"}],  # Or Patroni would drop those of `cluster.slots`.
                "postgresql": {"use_slots": False, "use_pg_rewind": False, "parameters": parameters},
            },
        },
        "postgresql": {
            "listen": join_address(node.listen, node.ports["sql"]),
            "connect_address": node.address("sql"),
            "data_dir": str(pgdata),
            "bin_dir": str(programs.postgres_folder(pgdata)),
            "custom_conf": "/dev/null",
            "pgpass": str(credentials.with_name("pgpass")),
            "authentication": {"superuser": user, "replication": user},
            "parameters": parameters,
            "pg_hba": access_rules(config),
            "pre_promote": shlex.join([*ask_to_promote, node.address("gate"), str(authority), str(credentials)]),
        },
    }
