"""What a cluster is asked to run, and the limits on its size."""

from __future__ import annotations

import re
from typing import TYPE_CHECKING, NamedTuple

from lookahead.core.callers import own_name, prefix_of
from lookahead.core.errors import UsageError
from lookahead.core.settings import MODULE, Settings
from lookahead.core.wire import record

if TYPE_CHECKING:
    from lookahead.core.config import Quota

MIB = 1 << 20
MAX_RUN_ID = 500
MAX_STDIN = 8 * MIB
MAX_ARGUMENTS = MIB  # Arguments, options and environment together.
MAX_OUTPUT = 64 * MIB  # Of each stream, in the record. Further standard output is a `kept.Overflow`.
MAX_SUBMITTER = 100
MAX_PRIORITY = 1000
MAX_KEY = 8192  # Bytes of a team's stored key.
CANNOT_INSTALL = "the script's dependencies could not be installed"  # Begins the reason, and stops a batch.
_IGNORED = "LOOKAHEAD_IGNORE_VARIABLES"  # See `script.children.environment`.
INSTALLER_VARIABLES = ("UV_", "SSL_CERT_", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY")  # How their names begin.
# Read by the interpreter, the C library or native libraries as they load, where no hook can see it.
READ_AT_START = (
    *("PYTHON", "LD_", "LC_", "LANG", "LOCPATH", "TZ", "HOME", "MALLOC_", "GLIBC_", "OPENSSL_", "SSL"),
    *("OMP_", "GOTO_", "OPENBLAS_", "MKL_", "NPY_", "NUMPY_", "ARROW_"),
)


class CannotInstall(Exception):
    """A script's dependencies cannot be had. The message is for whoever submitted it."""


@record
class Job(NamedTuple):
    """Everything about a submitted run but its environment, which is kept apart because it holds secrets."""

    bundle: str  # The hash of the script's folder.
    script: str  # The path of a file in that folder, or `MODULE`.
    args: tuple[str, ...] = ()
    sequential: bool = False
    routes: tuple[str, ...] = ()
    volatile_headers: tuple[str, ...] = ()
    max_waste: float | None = None
    time_limit: float | None = None  # Seconds, for each attempt.
    memory_limit: int | None = None  # Resident bytes of the script and its children.
    stdin: bytes = b""
    line_buffered: bool = False  # Flush standard output at each line, as Python does on a terminal.
    code: str = ""  # The hash of the folder's Python files alone.
    submitter: str = ""  # The queue and the quotas are shared equally between submitters,
    priority: int = 0  # among the runs of one priority. A higher one goes first.
    imports: tuple[
        str, ...
    ] = ()  # Learnt from earlier runs, and fixed by the gateway so that all attempts start alike.
    batch: str = ""  # The same for all the runs of one batch, and for no others.
    project: str = ""  # The folder of the bundle whose declarations say what to install, if any does.
    search_path: tuple[str, ...] = ()  # Folders of the bundle in which modules are looked for.
    is_retry: bool = False  # Its record is not empty at its first attempt.
    callback: tuple[str, ...] = ()  # The address to which its end is reported, and the secret that signs the report.
    team: str = ""  # Set by the gateway, whatever the client says. An operator's own runs have none.
    content: str = ""  # Of a retry's new code: the hash of all its files, without their times.
    left_out: tuple[str, ...] = ()  # Data that the script may look for and the bundle lacks, as in `core.left_out`.

    @property
    def program(self) -> str:
        """Equal for a team's runs of the same code. One submitter's share is divided between their programs."""
        return f"{prefix_of(self.team)}{self.script} {(self.code or self.bundle)[:16]}"

    def settings(self, run: str, quotas: dict[str, Quota]) -> Settings:
        """What the script's process is told, on a cluster with these quotas."""
        return Settings(
            run,
            sequential=self.sequential,
            quotas={name: quota.slots for name, quota in quotas.items() if quota.slots},
            rates={name: quota.rates for name, quota in quotas.items() if any(quota.rates)},
            cancellable=tuple(name for name, quota in quotas.items() if quota.cancellable),
            routes=self.routes,
            volatile_headers=self.volatile_headers,
            max_waste=self.max_waste,
            search_path=self.search_path,
            left_out=self.left_out,
        )


def with_code(job: Job, code: Job | None) -> Job:
    """The job with the folder and script of another, if one is given."""
    if code is None:
        return job
    if (job.script == MODULE) != (code.script == MODULE):
        raise UsageError("new code has to start as the old did: give --script=-m for a module, and otherwise a script")
    job = job._replace(bundle=code.bundle, script=code.script, code=code.code)
    return job._replace(project=code.project, search_path=code.search_path, left_out=code.left_out)


def with_keys(env: dict[str, str], keys: dict[str, str]) -> dict[str, str]:
    """Return a run's variables with its team's keys. Those may change between attempts, so replay is told as much."""
    if not (added := sorted(keys.keys() - env.keys())):
        return env
    return keys | env | {_IGNORED: ",".join([*added, *env.get(_IGNORED, "").split()])}


def check(run: str, job: Job, env: dict[str, str]) -> None:
    """Raise `UsageError` if a runner could not start this. Clients call it to fail early, and gateways to be sure."""
    texts = (run, job.script, *job.args, *job.routes, *job.volatile_headers, *job.imports, *env, *env.values())
    texts += (job.batch, job.project, *job.search_path, *job.left_out)
    if not all(type(text) is str and "\0" not in text for text in texts):
        raise UsageError("the run id, arguments and environment must be text with no NUL character")
    if not 0 < len(own_name(run)) <= MAX_RUN_ID or not run.isprintable():
        raise UsageError(f"a run id has 1 to {MAX_RUN_ID:,} printable characters: choose another, or leave it out")
    if type(job.submitter) is not str or len(job.submitter) > MAX_SUBMITTER or not job.submitter.isprintable():
        raise UsageError(f"a submitter's name has at most {MAX_SUBMITTER} printable characters: choose another")
    if type(job.priority) is not int or abs(job.priority) > MAX_PRIORITY:
        raise UsageError(f"a priority is a whole number from -{MAX_PRIORITY} to {MAX_PRIORITY}, not {job.priority!r}")
    if sum(map(len, texts)) > MAX_ARGUMENTS:
        raise UsageError(f"the arguments and environment pass {MAX_ARGUMENTS // MIB} MiB: put the data in a file")
    if type(job.stdin) is not bytes:
        raise UsageError("standard input must be bytes: encode it")
    if len(job.stdin) > MAX_STDIN:
        raise UsageError(f"standard input passes {MAX_STDIN // MIB} MiB: put the data in a file beside the script")
    if any(not name or "=" in name for name in env):
        raise UsageError("the name of an environment variable cannot be empty or contain '='")
    paths = (job.script, *(path for path in (job.project, *job.search_path) if path not in ("", ".")))
    if not re.fullmatch(r"[0-9a-f]{64}", job.bundle) or any({"", ".", ".."} & {*path.split("/")} for path in paths):
        raise UsageError("a job names a bundle by its hash, and files by their paths from the top of that bundle")
    for name, unit, limit in (("time", "seconds", job.time_limit), ("memory", "bytes", job.memory_limit)):
        if limit is not None and not (isinstance(limit, int | float) and limit > 0):
            raise UsageError(f"a {name} limit must be more than 0 {unit}, not {limit!r}: leave it out for no limit")
    if job.callback:
        from lookahead.core import callback

        if len(job.callback) != 2:
            raise UsageError("a callback is an address and a secret: give (URL, SECRET)")
        callback.check(*job.callback)
    if job.max_waste is not None and not job.max_waste >= 0:
        raise UsageError(
            "the limit on waste is a share of the time in needed calls, such as 0.2: it cannot be negative"
        )


def check_key(name: str, value: str | None) -> None:
    """Raise `UsageError` unless a team's key could be an environment variable. No message repeats either of them."""
    if not re.fullmatch(r"[A-Za-z_][A-Za-z0-9_]{0,99}", name):
        raise UsageError("name a key as the variable that scripts read, such as OPENAI_API_KEY, and give it apart")
    if value is not None and (re.search("[\0\ud800-\udfff]", value) or not 0 < len(value.encode()) <= MAX_KEY):
        raise UsageError(f"a key is 1 to {MAX_KEY:,} bytes of UTF-8 text with no NUL character")
