"""Copies the store to a file while the cluster runs, and puts such a copy back, with PostgreSQL's own programs.

A backup is a dump in PostgreSQL's custom format, followed by a trailer that `pg_restore` never reaches: the dump's
SHA-256, a value that tells which secret its contents need, and `_MARK`. Releases up to 0.2.0 wrote no trailer.
If runs are sealed in a bucket, their objects come before the trailer, which then ends in `_MARK_WITH_OBJECTS`.
"""

from __future__ import annotations

import asyncio
import fcntl
import hashlib
import os
import re
import subprocess
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import closing, contextmanager, suppress
from io import FileIO
from pathlib import Path
from typing import IO, Any, NamedTuple

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from psycopg.sql import SQL, Identifier

from lookahead.cluster import backup_objects, programs
from lookahead.core import disk
from lookahead.core.config import Config, Node
from lookahead.core.errors import UsageError
from lookahead.core.polling import holds_within
from lookahead.store import memory, migrations, rollback, spares
from lookahead.store.bucket import Bucket
from lookahead.store.primary import Lane, Primary
from lookahead.store.schema import HAS_VERSION, Schema

_MARK, _MARK_WITH_OBJECTS = b"lookahead backup 2\n", b"lookahead backup 3\n"
_TRAILER = 32 + 32 + len(_MARK)
_STEPS_WITHOUT_TRAILER = 6  # The migrations of 0.2.0.
_FIRST_TABLES = {b"version", b"bundles", b"runs", b"records", b"gateways"}
_PRIMARY_SECONDS, _STANDBY_SECONDS = 60.0, 5.0
_RESTORED = "was restored from a backup"
_FILE_ALONE = "a backup"
_IN_DOUBT = "'infinity'"  # In `tokens.revoked`: a restore has revoked it, so a fuller one may bring it back.
_PSQL = "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", "--set=VERBOSITY=terse"

# `pg_dump` would leave out the rows of a page that has become zeros, with no word.
_CHECK = f"""
DO $$ BEGIN
    IF to_regclass('lookahead.version') IS NOT NULL THEN {HAS_VERSION} END IF;
    IF to_regclass('lookahead.sizes') IS NOT NULL THEN
        PERFORM lookahead.is_whole(run, true) FROM lookahead.sizes;
    END IF;
    IF to_regproc('lookahead.has_files') IS NOT NULL THEN
        PERFORM lookahead.has_files(id) FROM lookahead.runs;
    END IF;
    IF to_regproc('lookahead.has_packs') IS NOT NULL THEN
        PERFORM lookahead.has_packs(run, NULL) FROM lookahead.sizes WHERE packs > 0;
    END IF;
    IF to_regproc('lookahead.has_rows') IS NOT NULL THEN
        PERFORM lookahead.has_rows(name) FROM lookahead.batches;
    END IF;
END $$
"""
_OURS = sorted(
    set(re.findall(r"CREATE (?:UNLOGGED )?(?:TABLE|VIEW|SEQUENCE) (\w+)", "".join(migrations.steps("postgres"))))
)
# What would go with the schema, though no migration made it. Partitions and columns' sequences belong to their tables.
_FOREIGN = f"""
    SELECT string_agg(DISTINCT name, ', ') FROM (
        SELECT pg_describe_object('pg_class'::regclass, oid, 0) FROM pg_class c
        WHERE relnamespace = to_regnamespace('lookahead') AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
            AND relname NOT IN {tuple(_OURS)} AND NOT EXISTS (
                SELECT FROM pg_depend WHERE objid = c.oid AND classid = refclassid AND classid = 'pg_class'::regclass
            )
        UNION ALL SELECT pg_describe_object(classid, objid, objsubid)
        FROM pg_depend, pg_identify_object(refclassid, refobjid, 0) used,
            pg_identify_object_as_address(classid, objid, objsubid) its
        WHERE deptype = 'n' AND used.schema = 'lookahead' AND split_part(object_names[1], '.', 1) <> 'lookahead'
    ) others (name)
"""
_REFUSE = f"""
    DECLARE
        others text := ({_FOREIGN});
    BEGIN
        IF others IS NOT NULL THEN
            RAISE 'a restore would drop what is not the store''s (%): move or drop that, and restore again', others;
        END IF;
    END;
    IF to_regclass('lookahead.runs') IS NULL THEN RETURN; END IF;
    IF EXISTS (SELECT FROM lookahead.gateways JOIN pg_stat_activity ON application_name = boot) THEN
        RAISE 'a gateway is using the store: stop every gateway, and restore again';
    ELSIF NOT {{replace}} AND EXISTS (SELECT FROM lookahead.runs) THEN
        RAISE 'the store has runs, which a restore would delete: add --replace to do so';
    END IF;
"""
_ONLY_BUSY_SESSIONS = """
    SELECT bool_and(state <> 'idle') FROM pg_stat_activity WHERE split_part(application_name, '/', 1) = ANY (%s)
"""
_LAST_STATEMENT_SECONDS = 60.0
_BEFORE = f"""
SET LOCAL client_min_messages = warning;
CREATE TEMPORARY TABLE replaced (id text COLLATE "C", base int) ON COMMIT DROP;
CREATE TEMPORARY TABLE replaced_volumes (id text COLLATE "C", until timestamptz) ON COMMIT DROP;
CREATE TEMPORARY TABLE replaced_tokens (id text COLLATE "C", is_valid bool) ON COMMIT DROP;
DO $$ BEGIN
    {_REFUSE}
    BEGIN
        INSERT INTO replaced_tokens SELECT id, revoked IS NULL FROM lookahead.tokens
        WHERE revoked IS DISTINCT FROM {_IN_DOUBT};
    EXCEPTION WHEN undefined_table OR data_corrupted OR index_corrupted THEN
    END;
    BEGIN
        IF to_regclass('lookahead.deleted') IS NULL THEN
            INSERT INTO replaced SELECT id FROM lookahead.runs;
        ELSE
            INSERT INTO replaced SELECT id, base FROM lookahead.runs;
        END IF;
        IF to_regclass('lookahead.forgotten') IS NOT NULL THEN
            INSERT INTO replaced SELECT id FROM lookahead.forgotten;
        END IF;
        IF to_regclass('lookahead.volumes') IS NOT NULL THEN  -- So that their objects expire.
            INSERT INTO replaced_volumes
            SELECT id, greatest(until, now()) FROM lookahead.volumes WHERE starts_with(id, '{Bucket.place}');
        END IF;
    EXCEPTION WHEN data_corrupted OR index_corrupted THEN  -- That may be the reason for the restore.
    END;
END $$;
DROP SCHEMA IF EXISTS lookahead CASCADE;
CREATE SCHEMA lookahead;
"""
# A file alone cannot tell what became of its runs. They may have finished, or be going on beside a trial restore.
_NO_REPORTS = "UPDATE batches SET reported_turn = turn WHERE ended = now(); DELETE FROM callbacks WHERE at = now()"
_NEEDS_TRAILER = f"""
DO $$ BEGIN
    IF (SELECT (to_jsonb(v) ->> 'applied')::int FROM lookahead.version v) > {_STEPS_WITHOUT_TRAILER} THEN
        RAISE 'the file is not a whole backup, so nothing was changed: it has lost its checksum';
    END IF;
END $$;
"""


class Damaged(UsageError):
    """A server cannot read all of its store."""


class Untouched(UsageError):
    """A load has failed before it asked to commit."""


class Login(NamedTuple):
    """A server, and the programs that fit it: a later version's `pg_restore` writes SQL that an earlier one refuses."""

    folder: Path
    conninfo: str
    env: dict[str, str]  # A command line is public, so the password is here.

    @classmethod
    def of(cls, conninfo: str) -> Login:
        folder = None
        with suppress(psycopg.OperationalError), psycopg.connect(conninfo) as server:  # The programs will say why not.
            folder = programs.postgres_of_version(server.info.server_version // 10000)
        login = conninfo_to_dict(conninfo)
        secret = {"PGPASSWORD": str(login.pop("password"))} if "password" in login else {}
        return cls(folder or programs.postgres_folder(), make_conninfo("", **login), os.environ | secret)

    def start(self, program: str, *arguments: str, **options: Any) -> subprocess.Popen[bytes]:
        command = [str(self.folder / program), *arguments, "--no-password", f"--dbname={self.conninfo}"]
        return subprocess.Popen(command, stderr=subprocess.PIPE, env=self.env, **options)


def backup(config: Config, path: Path) -> None:
    """The file has all that was confirmed before the call. It appears whole or not at all, for its owner alone.

    If the bucket does not give everything, the rest is saved under another name, and `UsageError` says so. An earlier
    backup at `path` is then left alone, since it may have the only copy of what is missing.
    """
    if path.exists() and (not path.is_file() or path.samefile(config.path)):
        raise UsageError(f"{path} is no place for a backup, which would replace it: choose an ordinary file")
    try:
        target, objects = Path(os.path.realpath(path)), backup_objects.Copier(config)
        incomplete = Path(f"{target}.incomplete")
        with _replacing(target, lambda: incomplete if objects.lacking else target) as file:
            with _nothing_discarded(_conninfo(config, **asyncio.run(_complete_servers(config))[-1])):
                # Only a standby that has caught up since then has no table still to empty.
                *spares, last = asyncio.run(_complete_servers(config))
                for server in spares:
                    with suppress(UsageError):  # Its disk may be damaged.
                        dump(source := _login(config, **server), file)
                        break
                else:
                    dump(source := _login(config, **last), file)
                mark = _add_objects(objects, source, path, file)
            _end(config, file, mark)
    except OSError as error:
        raise UsageError(f"cannot write {path} ({error.strerror}): choose another file") from None
    if objects.lacking:
        names = ", ".join(sorted(objects.lacking)[:10])
        raise UsageError(
            f"{objects.trouble}\nSo the backup lacks objects of {len(objects.lacking):,} runs or folders ({names}). "
            f"It has everything else, and has been saved as {incomplete}, which can be restored like any other"
        )


def _add_objects(objects: backup_objects.Copier, source: Login, path: Path, file: FileIO) -> bytes:
    """Append what the dump that is being written for `path` names in the bucket, and return the file's mark."""
    with closing(_named_in_bucket(source.folder, _partial(path))) as runs:
        return _MARK_WITH_OBJECTS if asyncio.run(objects.append(runs, file)) else _MARK


def _end(config: Config, file: FileIO, mark: bytes) -> None:
    _write(file, _digest(file, file.seek(0, os.SEEK_END)) + config.data_keys("backup check")[-1] + mark)


def _write(unbuffered: IO[bytes], data: bytes) -> None:
    """One write may take only a part, as when the process is stopped and continued."""
    while data:
        data = data[unbuffered.write(data) :]


def save_replaced(config: Config, path: Path) -> bool:
    """Back up what can be read of a store that is about to be replaced, and return whether it has any run or batch.

    The file gets its objects too, since the restored store may delete them.
    """
    try:
        with connect(config) as store:
            if not any(store.execute(f"SELECT 1 FROM lookahead.{of} LIMIT 1").fetchall() for of in ("runs", "batches")):
                return False
        with _replacing(draft := path.with_name(".lookahead-replaced"), lambda: path) as file:
            _dump_as_it_is(source := _login(config, "read-write"), file)
            mark = _add_objects(backup_objects.Copier(config), source, draft, file) if config.object_store else _MARK
            _end(config, file, mark)
    except psycopg.errors.UndefinedTable:
        return False
    except (UsageError, OSError, psycopg.Error) as error:
        _read_all_rows(config)
        raise UsageError(
            f"cannot save the store that would be replaced ({error}), so nothing was changed: "
            f"make room in {path.parent}, or give another --work-dir"
        ) from None
    return True


def _read_all_rows(config: Config) -> None:
    """Raise `Damaged` if the server cannot."""
    tables = "SELECT tablename FROM pg_tables WHERE schemaname = 'lookahead'"
    with suppress(psycopg.OperationalError), connect(config) as store:
        try:
            for (table,) in store.execute(tables).fetchall():
                store.execute(SQL("SELECT max(length(t::text)) FROM {} t").format(Identifier("lookahead", table)))
        except (psycopg.InternalError, psycopg.errors.IoError, psycopg.errors.UndefinedFile) as error:
            raise Damaged(str(error)) from None


def connect(config: Config) -> psycopg.Connection[Any]:
    return psycopg.connect(_conninfo(config, "read-write"), autocommit=True)


@contextmanager
def _nothing_discarded(primary: str) -> Iterator[None]:
    """Keep the gateways from emptying or dropping a table, which would end a dump, and from deleting objects."""
    try:
        holder = psycopg.connect(primary, autocommit=True)
        holder.execute("SET statement_timeout = 0; SET lock_timeout = 0")
        holder.execute("SELECT pg_advisory_lock_shared(hashtext('lookahead backup'))")
    except psycopg.OperationalError as error:
        raise _failed_meanwhile(error) from None
    with closing(holder):
        yield
        try:
            holder.execute("SELECT 1")
        except psycopg.OperationalError as error:  # The lock went with its server, so the dump may lack a table's rows.
            raise _failed_meanwhile(error) from None


def _failed_meanwhile(error: Exception) -> UsageError:
    return UsageError(f"the store failed during the backup, so try again: {error}")


def _named_in_bucket(folder: Path, dumped: Path) -> Generator[tuple[str, str], None, None]:
    """Yield what a dump has in the bucket: each run or shipped folder with its prefix, and each pack's run and name."""
    options = "--data-only", "--table=runs", "--table=bundles", "--table=packs"
    with FileIO(dumped) as file, _read(folder, file, subprocess.PIPE, *options) as reader:
        assert reader.stdout
        columns: list[str] = []
        for line in reader.stdout:
            if found := re.match(rb"COPY lookahead\.\w+ \((.*)\) FROM stdin;$", line):
                columns = found[1].decode().split(", ")
            elif f"\t{Bucket.place}_".encode() in line:
                row = dict(zip(columns, line.decode(errors="replace").removesuffix("\n").split("\t"), strict=True))
                if row.get("object", "").startswith(Bucket.place):
                    yield row[columns[0]].replace("\\\\", "\\"), row["object"]  # COPY escapes nothing else of an id.
        _finish(reader)


def restore_objects(config: Config, path: Path) -> None:
    """Put the objects that a checked backup has, if any, in the bucket. Call it before the store names them."""
    with FileIO(path) as file:
        if _mark_of(file) == _MARK_WITH_OBJECTS:
            asyncio.run(backup_objects.put_back(config, file, file.seek(0, os.SEEK_END) - _TRAILER))


def dump(source: Login, file: FileIO) -> None:
    """Write a server's store to a file, with no trailer."""
    with source.start("psql", *_PSQL, f"--command={_CHECK}", stdout=subprocess.DEVNULL) as counting:
        _finish(counting)
    _dump_as_it_is(source, file)


def _dump_as_it_is(source: Login, file: FileIO) -> None:
    file.truncate(file.seek(0))
    options = "--format=custom", "--compress=1", "--encoding=UTF8", "--schema=lookahead"
    with source.start("pg_dump", *options, stdout=file) as dumping:
        _finish(dumping)


def check(config: Config, path: Path) -> str | None:
    """Raise `UsageError` unless the file is a whole backup of this cluster. Returns its lineage, if it has one."""
    with FileIO(path) as file:
        _check_trailer(config, path, file)
        return _check_tables(_login(config, "read-write").folder, path, file)


def check_target(config: Config, replace: bool) -> None:
    """Raise `UsageError` if the store would refuse a restore, before one has done its slow part."""
    _await_last_statements(config)
    refusal = f"--command=DO $$ BEGIN {_REFUSE.format(replace=replace)} END $$"
    with _login(config, "read-write").start("psql", *_PSQL, refusal, stdout=subprocess.DEVNULL) as asking:
        _finish(asking)
    if not replace:
        asyncio.run(backup_objects.check_unused(config))


def _await_last_statements(config: Config) -> None:
    """A commit that waits for a disk outlives its gateway. One that is running has idle sessions too."""
    names = [node.name for node in config.of_role("gateway")]
    with suppress(psycopg.OperationalError), connect(config) as store:
        holds_within(_LAST_STATEMENT_SECONDS, lambda: store.execute(_ONLY_BUSY_SESSIONS, [names]).fetchone() != (True,))


def restore(config: Config, path: Path, replace: bool) -> None:
    """The file is proved first, and then loaded in one transaction. Runs that could be resumed are parked."""
    check(config, path)
    check_target(config, replace)
    load_checked(config, path, replace)


def load_checked(config: Config, path: Path, replace: bool) -> None:
    restore_objects(config, path)
    with FileIO(path) as file:
        first = "" if _has_trailer(file) else _NEEDS_TRAILER
        load(config, file, replace, is_whole=False, source=_FILE_ALONE, first=first)


def load(config: Config, file: FileIO, replace: bool, is_whole: bool, source: str, first: str = "") -> None:
    """Replace the store with a dump. Unless that `is_whole`, a run may have done more than it says, and is parked.

    `source` completes "restored from". The statements `first` see the dump's tables before they are brought up to date.
    """
    after = [
        first,
        Schema().program,
        spares.MEND,
        memory.await_gateways([node.name for node in config.of_role("gateway")]),
        "DELETE FROM gateways",
        # A token that the replaced store knows nothing of may have been revoked in the time that the dump lacks.
        f"UPDATE tokens SET revoked = {_IN_DOUBT} WHERE revoked IS NULL "
        f"AND NOT coalesce((SELECT is_valid FROM replaced_tokens WHERE id = tokens.id), {is_whole})",
        "INSERT INTO volumes TABLE replaced_volumes ON CONFLICT DO NOTHING",
        # A later backup or the archive may name what was being written to the bucket, so it goes with its volume.
        f"DELETE FROM loose_objects WHERE starts_with(volume, '{Bucket.place}')",
        "UPDATE loose_objects SET volume = NULL, due = now() WHERE volume IS NOT NULL",  # Their writers are gone.
        "" if is_whole else rollback.park_unfinished(_RESTORED),
        "" if is_whole else rollback.stop_batches(_RESTORED),
        rollback.remember_lost(_RESTORED, "SELECT * FROM replaced"),
        _NO_REPORTS if source == _FILE_ALONE else "",
        SQL("INSERT INTO restores (source) VALUES ({})").format(source).as_string(),
        "SELECT barrier()",
    ]
    asyncio.run(backup_objects.hold_volumes(config, _conninfo(config, "read-write")))
    _load(_login(config, "read-write"), file, _BEFORE.format(replace=replace), after)


def load_aside(path: Path, target: Login) -> None:
    """Load a backup that has been checked into an empty database, and park its unfinished runs."""
    with FileIO(path) as file:
        first = "" if _has_trailer(file) else _NEEDS_TRAILER
        _load(target, file, "CREATE SCHEMA lookahead;", [first, Schema().program, rollback.park_unfinished(_RESTORED)])


def _load(target: Login, file: FileIO, before: str, after: list[str]) -> None:
    """Run `before`, the dump and `after` in one transaction."""
    with target.start("psql", *_PSQL, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0) as sql:
        assert sql.stdin
        with suppress(BrokenPipeError):
            _write(sql.stdin, f"BEGIN; {before}".encode())
        with _read(target.folder, file, sql.stdin) as reader:
            complaint = reader.communicate()[1]
        if not reader.returncode:
            with suppress(BrokenPipeError):
                _write(sql.stdin, ";\n".join(["SET search_path = lookahead", *after, "COMMIT;"]).encode())
        if reader.returncode > 0 and b"Broken pipe" not in complaint:
            raise _not_whole(file.name, complaint.decode(errors="replace"))
        _finish(sql)
        if reader.returncode:
            raise Untouched("pg_restore was ended early, so nothing was changed: try again")


def _partial(path: Path) -> Path:
    return Path(f"{os.path.realpath(path)}.partial")


@contextmanager
def _replacing(path: Path, final_path: Callable[[], Path]) -> Iterator[FileIO]:
    """Only one backup at a time may write a file, or the one that began first could replace a later one."""
    partial = _partial(path)
    with FileIO(os.open(partial, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_mine = os.path.samestat(os.fstat(file.fileno()), partial.stat())
        except (BlockingIOError, FileNotFoundError):
            is_mine = False
        if not is_mine:
            raise UsageError(f"another backup is writing {path}: wait for it, or choose another file")
        try:
            os.fchmod(file.fileno(), 0o600)
            file.truncate(0)
            yield file
            os.fsync(file.fileno())
            partial.replace(final_path())
        except BaseException:
            partial.unlink(missing_ok=True)
            raise
    disk.sync(path.parent)


async def _complete_servers(config: Config) -> list[dict[str, str]]:
    """The addresses of servers with every commit so far: standbys that the primary vouches for, and then itself."""
    if config.postgres is None:
        programs.forget_outside_settings()
    primary = Primary(config.conninfo(), "backup")
    lane = Lane(primary)
    try:
        async with asyncio.timeout(_PRIMARY_SECONDS):
            [(position,)] = await lane.run("SELECT pg_current_wal_lsn()::text")
            deadline = time.monotonic() + _STANDBY_SECONDS
            standbys = {node.name: node for node in config.of_role("store")}
            ready: list[Node] = []
            while standbys and not ready and time.monotonic() < deadline:
                query = "SELECT application_name FROM pg_stat_replication WHERE replay_lsn >= %s::pg_lsn ORDER BY 1"
                await asyncio.sleep(0.1)
                ready = [standbys[name] for (name,) in await lane.run(query, [position]) if name in standbys]
            assert primary.address
            return [*({"host": node.host, "port": str(node.ports["sql"])} for node in ready), primary.address._asdict()]
    except TimeoutError:
        raise UsageError("the store has no primary that can commit: see `lookahead cluster ps`") from None
    finally:
        await primary.close()


def _digest(file: FileIO, length: int) -> bytes:
    digest = hashlib.sha256()
    for start in range(0, length, 1 << 20):
        digest.update(os.pread(file.fileno(), min(1 << 20, length - start), start))
    return digest.digest()


def _has_trailer(file: FileIO) -> bool:
    return _mark_of(file) in (_MARK, _MARK_WITH_OBJECTS)


def _mark_of(file: FileIO) -> bytes:
    file.seek(max(0, file.seek(0, os.SEEK_END) - len(_MARK)))
    return file.readall()


def _check_trailer(config: Config, path: Path, file: FileIO) -> None:
    if not file.seekable():
        raise UsageError(f"{path} is a pipe, and a backup is read twice: save it to a file first")
    if not _has_trailer(file):
        return
    length = file.seek(max(0, file.seek(0, os.SEEK_END) - _TRAILER))
    trailer = file.readall()
    if trailer[:32] != _digest(file, length):
        raise _not_whole(path, "its checksum is wrong")
    if trailer.endswith(_MARK_WITH_OBJECTS) != backup_objects.are_in(file, length):  # The checksum does not cover that.
        raise _not_whole(path, "its last line is damaged")
    if trailer[32:64] not in config.data_keys("backup check"):
        raise UsageError(
            f"{path} was taken under another secret, so nothing was changed: use the cluster.toml that belongs to it"
        )


def _check_tables(folder: Path, path: Path, file: FileIO) -> str | None:
    """Read it to its end, and see that it has a store's tables, each with its rows. Returns the store's lineage."""
    lineage = None
    seen: dict[bytes, set[bytes]] = {b"CREATE TABLE": set(), b"COPY": set()}
    with _read(folder, file, subprocess.PIPE) as reader:
        assert reader.stdout
        for line in reader.stdout:
            if found := re.match(rb"(CREATE TABLE|COPY) lookahead\.(\w+) ", line):
                seen[found[1]].add(found[2])
                if line.startswith(b"COPY lookahead.version "):
                    uuid = re.search(rb"[0-9a-f-]{36}", next(reader.stdout, b""))
                    lineage = uuid[0].decode() if uuid else None
        complaint = reader.communicate()[1]
    if reader.returncode:
        raise _not_whole(path, complaint.decode(errors="replace"))
    if (
        lacking := (seen[b"CREATE TABLE"] | _FIRST_TABLES) - seen[b"COPY"] - {b"objects"}
    ):  # Its partitions have the rows.
        raise _not_whole(path, f"it lacks the store's tables {b', '.join(sorted(lacking)).decode()}")
    return lineage


def _read(folder: Path, file: FileIO, into: Any, *more: str) -> subprocess.Popen[bytes]:
    """Turns the part of a dump that is the store's into SQL."""
    file.seek(0)
    options = ["--no-owner", "--no-privileges", "--schema=lookahead", "--file=-", *more]
    return subprocess.Popen([folder / "pg_restore", *options], stdin=file, stdout=into, stderr=subprocess.PIPE)


def _not_whole(path: object, why: str) -> UsageError:
    return Untouched(f"{path} is not a whole backup, so nothing was changed: {why.strip()}")


def _login(config: Config, target_session_attrs: str = "any", **server: str) -> Login:
    return Login.of(_conninfo(config, target_session_attrs, **server))


def _conninfo(config: Config, target_session_attrs: str = "any", **server: str) -> str:
    if config.postgres is None:
        programs.forget_outside_settings()
    login = conninfo_to_dict(config.conninfo())
    login |= {key: value for key, value in server.items() if value or key in login}
    login |= {"target_session_attrs": target_session_attrs, "connect_timeout": 10}
    return make_conninfo("", **login)


def _finish(process: subprocess.Popen[bytes]) -> None:
    complaint = process.communicate()[1].decode(errors="replace").strip()
    if process.returncode:
        raise UsageError(complaint.removeprefix("ERROR:").strip())
