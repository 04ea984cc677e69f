"""Holds back the calls that a file or a command may have changed, and no others.

A lookup on this machine waits for a change to any file that its server may have read. A model call waits for a command
unless the kernel shows that it reached no server, and changed no file that the model's server can see. A model that is
`FIXED` waits only for what names its host or carries its key.
"""

from __future__ import annotations

import os
import posix
from contextlib import suppress
from stat import S_ISREG
from time import monotonic

from lookahead.core.identity import DOUBTED, FIXED, LOCAL_FILES, MISLED, TRUSTED, UNTRIED, model_server_in, models_at
from lookahead.dialects.published import KEY_VARIABLES
from lookahead.script.files import raw
from lookahead.script.ordering import disks, readers
from lookahead.transport.digests import account_of, may_be_data
from lookahead.transport.routes import host_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Mapping

    from lookahead.core.messages import Request
    from lookahead.script.journal import Journal

_SCRIPT, _COMMAND = "script", "command"
_COUNTED = object()
"""In place of how a file was: its change has been counted as a write that holds lookups back."""
_SHORTEST_KEY, _LONGEST_SCRIPT, _MOST_WORDS = 16, 1 << 16, 16
_SCRIPT_ENDINGS = "", ".sh", ".bash", ".zsh", ".py", ".js", ".mjs", ".ts", ".rb", ".pl"
_SECONDS_A_SYSTEM_CALL, _SECONDS_A_TRACER = 100e-6, 0.003


class Allowance:
    """How long commands may be slowed by tracing: for 1% of the waits for models, and half of what guesses save."""

    def __init__(self) -> None:
        self.seconds = 0.1
        self.free_calls = 0  # Model calls until the guesses that a proof has released can have paid.
        self._asked_at = self._longest = 0.0
        self._failures = self._rest = 0  # Proofs that have failed in a row, and model calls until the next try.

    @property
    def is_left(self) -> bool:
        return not self._rest and (self.seconds > 0 or self.free_calls > 0)

    def spend(self, calls: int, has_proved: bool) -> None:
        """Charge for a traced command. Each one in a row that proves nothing doubles the pause before the next."""
        self.seconds -= _SECONDS_A_TRACER + calls * _SECONDS_A_SYSTEM_CALL
        self._failures, self._rest = (0, 0) if has_proved else (self._failures + 1, 1 << min(self._failures, 10))

    @property
    def most_calls(self) -> int:
        """One command may be slowed by half a model call, within bounds."""
        return int(min(max(0.25, self._longest / 2), 2.0) / _SECONDS_A_SYSTEM_CALL)

    def model_asked(self) -> None:
        self.wait_ended()
        self._asked_at, self.free_calls = monotonic(), max(0, self.free_calls - 1)
        self._rest = max(0, self._rest - 1)

    def wait_ended(self) -> None:
        if self._asked_at:
            waited, self._asked_at = monotonic() - self._asked_at, 0.0
            self._longest = max(self._longest, waited)
            self.seconds += self._longest / 2 if waited < self._longest / 10 else waited / 100


class Keys:
    """The hosts and keys of the models that are `FIXED`."""

    def __init__(self) -> None:
        self._servers: dict[bytes, str] = {}  # By host or key: its `models_at`.
        for variable, host in KEY_VARIABLES.items():  # A shadow may ask a model before the script has.
            if variable in os.environ:
                self._add(f"https://{host}", host, [os.environ[variable]])

    def learn(self, request: Request) -> None:
        keys = [*account_of(request).split(), *(value for name, value in may_be_data(request) if name == "key")]
        self._add(request.url, host_of(request), keys)

    def _add(self, url: str, host: str, keys: list[str]) -> None:
        signs = [host, *(key for key in keys if len(key) >= _SHORTEST_KEY)]
        self._servers = self._servers | dict.fromkeys(map(os.fsencode, signs), models_at(url))

    def in_request(self, request: Request) -> set[str]:
        """Return the servers of which a request has the host or the key in its query, headers or body."""
        if not self._servers:
            return set()
        return self._in(_text_of(request, request.url.partition("?")[2]))

    def in_command(self, words: list[str], folder: str, stdin: object, given: Mapping[str, str] | None) -> set[str]:
        """The same for a command's line, its input, the scripts that it names, and the variables that these name.

        Of its other variables, only those count that the script has set for it. Every command inherits the rest.
        """
        if not self._servers:
            return set()
        texts = [os.fsencode(" ".join(words)), *(_script(os.path.join(folder, word)) for word in words[:_MOST_WORDS])]
        texts.append(stdin if isinstance(stdin, bytes) else str(stdin).encode(errors="replace"))
        text = b" ".join(texts)
        found = self._in(text)
        for name, value in (os.environ if given is None else given).items():
            is_set = given is not None and os.environ.get(os.fsdecode(name)) != os.fsdecode(value)
            if (servers := self._in(os.fsencode(value))) and (is_set or _has_word(text, os.fsencode(name))):
                found |= servers
        return found

    def _in(self, text: bytes) -> set[str]:
        return {server for sign, server in self._servers.items() if sign in text}


def _text_of(request: Request, url: str) -> bytes:
    """Return this much of its URL, with its headers' values and its body."""
    return " ".join([url, *(value for _, value in request.headers)]).encode(errors="replace") + request.body


def _script(path: str) -> bytes:
    """Return the file's text if it may be a script. `raw` reads it without costing the script its locks on it."""
    if os.path.splitext(path)[1] not in _SCRIPT_ENDINGS:
        return b""
    with suppress(OSError, ValueError):
        if S_ISREG((status := posix.stat(path)).st_mode) and status.st_size <= _LONGEST_SCRIPT:
            return b"".join(raw.read_file(path))
    return b""


def _has_word(text: bytes, word: bytes) -> bool:
    import re

    return word in text and bool(re.search(rb"\b%b\b" % re.escape(word), text))


class Exposure:
    """Call what looks at files or hosts with the runtime quiet."""

    def __init__(self, journal: Journal, own_folder: str | None) -> None:
        """`own_folder` is that of a cluster run, which no other machine mounts."""
        self._journal, self._own_folder = journal, own_folder and os.path.join(os.path.realpath(own_folder), "")
        self.keys, self.allowance, self._secrets = Keys(), Allowance(), disks.SecretFolders()
        self._is_new = bool(own_folder) and not journal.ledger.writes  # No attempt can have told of it.
        if own_folder and self._is_new:
            self._secrets.add(own_folder)

        self._changed: dict[str, object] = {}  # Files that may have changed since the last lookup, and how they were.
        self._unread: dict[str, tuple[int, ...] | None] = {}  # By path: its `unread_state` before any early lookup.
        self._expected: set[str] = set()  # The open files of which `after_key` has told.
        self._readers = readers.Readers()
        self._has_hidden = self._has_lost_track = False  # Since then, a secret folder has changed, or been told.

        self._hosts: dict[str, str] = {}  # Of the model servers that the script has asked, and that can change.
        has_traced = journal.ledger.trust_in_commands != UNTRIED
        self._changes = [int(has_traced), int(has_traced)]  # By distance: commands whose files a server there sees.
        # By model server: that count at its last call. The ledger itself exposes those that it knows to be near.
        self._followed = dict.fromkeys(journal.ledger.near_servers, 1)

    # Folders that no server knows.

    def made_folder(self, path: str) -> None:
        if disks.is_temporary(os.path.dirname(path)):
            with self._journal.lock:
                self._secrets.add(path)

    def give_away(self) -> None:
        """Note a message, or a file outside the secret folders, which may have told their names."""
        writers = self._secrets.give_away()
        self._has_lost_track |= bool(writers)
        if _COMMAND in writers:
            self._changes[disks.THIS_MACHINE] += 1
            self._changes[disks.PRIVATE_NETWORK] += 1

    def before_request(self, request: Request, reads: tuple[str, ...]) -> None:
        """Note a request that may start early, even if it is being replayed."""
        with self._journal.lock:
            if FIXED in reads:
                self.keys.learn(request)
            if self._is_new and not self._changed:  # A shadow is to expect that the script writes in its own folder.
                self._journal.judge_files(False)
            self._is_new = False
            if self._secrets and self._secrets.are_named_in(_text_of(request, request.url)):
                self.give_away()

    # Lookups.

    def changing(self, path: str, is_in_tool: bool) -> None:
        """Note that a file is about to change. A tool's marks answer for what it changes."""
        with self._journal.lock:
            if not (self._secrets and self._secrets.hides(os.path.realpath(path), _SCRIPT)):
                self.give_away()
                if not is_in_tool:
                    self._changed[path] = _COUNTED if self._journal.ledger.are_files_read else None
            else:
                self._has_hidden |= not is_in_tool

    def asking(self, request: Request) -> None:
        """Note a lookup's server, which is on this machine."""
        port, usual = host_of(request).rpartition(":")[2], 443 if request.url.startswith("https") else 80
        self._has_lost_track |= self._readers.add(int(port) if port.isdecimal() else usual)

    def before_lookup(self, stamps: Mapping[str, object], lasting: set[str], settled: int) -> None:
        """Give up the early lookups on this machine, if they began before a change that their server may read.

        A server that goes by a file has to read it once it has changed. So a file does not matter if it had an unread
        change when those lookups began, and still has. `stamps` tell how the `changed_files` are now, the `lasting`
        ones can change again with no event, and early lookups may have begun behind writes up to `settled`.
        """
        states = {path: readers.unread_state(path) for path, stamp in stamps.items() if stamp != self._changed[path]}
        counted = {path for path, seen in self._changed.items() if seen is _COUNTED} - lasting
        self._changed = {path: stamps[path] for path in lasting if path in stamps}
        doubtful = {path: state for path, state in states.items() if not self._is_still_unread(path, state)}
        ledger, is_uncounted = self._journal.ledger, self._has_lost_track or bool(doubtful.keys() - counted)
        if ledger.is_news_due or (is_uncounted and ledger.last_write((LOCAL_FILES,)) <= settled):
            self._journal.news((LOCAL_FILES,))
        self._unread |= doubtful
        if states or self._has_hidden:
            self._journal.judge_files(bool(doubtful) or self._has_lost_track)
        self._has_hidden = self._has_lost_track = False

    def _is_still_unread(self, path: str, state: tuple[int, ...] | None) -> bool:
        return state is not None and state == self._unread.get(path) and self._readers.would_show(path, state)

    def after_key(self, open_files: Iterable[str]) -> None:
        """A shadow sees no write to an open file. So tell it to expect the first, which will hold a lookup back."""
        if new := {path for path in open_files if path in self._changed} - self._expected:
            self._expected |= new
            if not all(map(self._unread.get, new)) and not self._journal.ledger.is_news_due:
                self._journal.expect_news()

    @property
    def changed_files(self) -> list[str]:
        return list(self._changed)

    # Model calls.

    def before_prompt(self, host: str, reads: tuple[str, ...]) -> None:
        """Begin an era at a model server that can see a file which a command has changed."""
        if not (server := model_server_in(reads)) or FIXED in reads:
            return
        self.allowance.model_asked()
        self._hosts[server] = host
        if self._journal.ledger.trust_in_commands == UNTRIED or (distance := disks.distance(host)) == disks.FAR:
            return
        self._journal.note_near(server)
        changes = self._changes[distance]
        if self._followed.get(server, 0) < changes:
            self._followed[server] = changes
            self._journal.expose(server)

    def wants_proof(self) -> bool:
        """Tell whether it is worth tracing the next command."""
        self.allowance.wait_ended()
        return bool(self._hosts) and self.allowance.is_left and self._journal.ledger.trust_in_commands != MISLED

    def command_untraced(self) -> None:
        if self._hosts and self._journal.ledger.trust_in_commands > DOUBTED:
            self._journal.trust_commands(DOUBTED)

    def command_ended(self, calls: int, files: list[str] | None) -> bool:
        """Take a tracer's report, and return whether it has made commands trusted."""
        with self._journal.lock:
            has_reached = files is None or not disks.are_local(files)
            in_sight = [path for path in files or () if not self._secrets.hides(path, _COMMAND)]
            if has_reached or in_sight:
                self.give_away()
            self._journal.command_ended(has_reached)
            is_harmless = not has_reached and not (in_sight and self._count_change(in_sight))
            self.allowance.spend(calls, is_harmless)
            before = self._journal.ledger.trust_in_commands
            after = MISLED if before == MISLED else TRUSTED if is_harmless else MISLED if before == TRUSTED else DOUBTED
            if after != before:
                self._journal.trust_commands(after)
                self.allowance.free_calls = 3 * (after == TRUSTED)
            return after == TRUSTED != before

    def _count_change(self, files: list[str]) -> bool:
        """Count a command that has changed these files, and tell whether any model's server can see them."""
        is_own = self._own_folder and all(f"{path}/".startswith(self._own_folder) for path in files)
        furthest = disks.THIS_MACHINE if is_own else disks.PRIVATE_NETWORK
        for distance in range(furthest + 1):
            self._changes[distance] += 1
        return any(disks.distance(host) <= furthest for host in self._hosts.values())
