"""Compares the environment that replay would give a command with the one that it had, since it may read any variable.

Two kinds of variable count only if the command's line names them, or the script has changed them. The first describe
the terminal, the login or the machine. The second are those that a runner provides, since any runner may take a run.
"""

from __future__ import annotations

import os
import re

from lookahead.core.identity import digest
from lookahead.process import origin
from lookahead.record import notes
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Mapping
    from typing import Any

    from lookahead.script.children.parts import Commands

    Digests = dict[str, str]

_KEY, _OLD_KEY = "environment", "variables"  # The kinds of input.
_PARK = "variables"
_TABLES = 0  # The number under which environments are noted. No process has it.
_LONGEST, _MOST_WORDS = 4096, 64
_NAMED = re.compile(r"\$\{?(\w+)")
_SHELL = str.maketrans(dict.fromkeys("<>|&;()'\"=`", " "))
_OF_THE_SESSION = re.compile(
    # The shell and the terminal.
    r"_|_\w+|PWD|OLDPWD|SHLVL|SHELL|PS\d|PROMPT\w*|HIST\w+|BASH_FUNC_.*|LINES|COLUMNS|COLOR\w+|LS_?COLORS|LESS\w*|PAGER"
    r"|TERM\w*|LC_TERMINAL\w*|\w*TTY|TMUX\w*|STY|WINDOW\w*|(ZELLIJ|ITERM|KITTY|WEZTERM|ALACRITTY|KONSOLE|GHOSTTY)\w*"
    r"|(VTE|WT|VSCODE|GNOME|KDE|GTK|QT|GIO|GJS|XPC|WSL|STARSHIP|ATUIN|DIRENV)_\w+|GIT_ASKPASS|INSIDE_EMACS"
    r"|(BYOBU|TILIX|WARP|P9K|JPY|GDK)_\w+|NVIM|CURSOR_TRACE_ID|FNM_MULTISHELL_PATH|CONDA_(SHLVL|PREFIX_\d+)"
    # The login.
    r"|SSH_\w+|SUDO_\w+|DISPLAY|WAYLAND_DISPLAY|XAUTHORITY|XMODIFIERS|DBUS_\w+|DESKTOP_\w+|GDMSESSION|MOTD_SHOWN|MAIL"
    r"|XDG_(SESSION|SEAT|VTNR|RUNTIME|CURRENT|MENU|ACTIVATION|DATA_DIRS|CONFIG_DIRS)\w*|\w*SESSION(_?ID|_MANAGER)?"
    r"|KRB5CCNAME|GPG_AGENT_INFO|SELINUX_\w+"
    # The machine, and whatever started this attempt.
    r"|HOST|HOSTNAME|INVOCATION_ID|JOURNAL_STREAM|SYSTEMD_EXEC_PID|MANAGERPID\w*|MEMORY_PRESSURE_\w+|NOTIFY_SOCKET"
    r"|GITHUB_(RUN_\w+|ACTION\w*|ENV|PATH|OUTPUT|STATE|STEP_SUMMARY)|(RUNNER|CI_JOB|CI_RUNNER|KUBERNETES)_\w+"
    r"|SLURMD?_(?!ARRAY_TASK_ID|PROCID)\w+|PBS_(JOBID|JOBCOOKIE|NODEFILE)"
    r"|LOOKAHEAD_\w+|PYTEST_CURRENT_TEST|CRASH"
)


def words_of(line: str, given: Mapping[Any, Any] | None) -> list[str]:
    """Split a command's line roughly as a shell would, with the values of the variables that it names."""
    environment = os.environ if given is None else given

    def value(found: re.Match[str]) -> str:
        return str(environment.get(found[1] or found[2], ""))[:_LONGEST]

    return re.sub(r"\$\{(\w+)\}|\$(\w+)", value, line[:_LONGEST]).translate(_SHELL).split()


class Environments:
    def __init__(self, parts: Commands, seed: bytes, at_start: dict[str, str], noted: dict[int, list[Any]]) -> None:
        """`at_start` is the environment that this attempt began with. `noted` has earlier events, by process."""
        self._parts, self._seed, self._at_start = parts, seed, at_start
        self._ignored = at_start.get("LOOKAHEAD_IGNORE_VARIABLES", "").replace(",", " ").split()
        self._tables: dict[str, tuple[Digests, str]] = {name: tuple(table) for name, *table in noted.pop(_TABLES, ())}
        self._last: tuple[object, str] = None, ""  # The last command's variables, and the name of their table.

    def changed(self, line: str, given: Mapping[Any, Any] | None) -> list[str]:
        """Note the environment of a command that is about to start. On replay, return the variables that differ."""
        parts = self._parts
        environment, table = self._read(line, given)
        if type(old := parts.steps.readings.recall(_OLD_KEY)) is dict:  # Format 3 noted only some of the variables.
            return self._other_values(old, environment)
        if (recorded := parts.steps.readings.recorded(_KEY, lambda: table)) == table:
            return []
        (now, path), (then, old_path) = self._tables[table], self._tables[recorded]
        in_only_one = (now.keys() - then.keys()) | (then.keys() - environment.keys())
        compared = {name: value for name, value in environment.items() if name in now or name not in self._ignored}
        differing = self._other_values(then, compared) + [name for name in in_only_one if not self._is_local(name)]
        words = words_of(line, given)[:_MOST_WORDS] if path and old_path and path != old_path else []
        if any(len({_program(word, path), _program(word, old_path)} - {None}) > 1 for word in words):
            differing.append("PATH")
        return sorted(name for name in differing if environment.get(name) != str(os.getpid()))

    def digests(self, line: str, given: Mapping[Any, Any] | None) -> Digests:
        """Return those of the variables that count for a command, but for PATH."""
        return self._tables[self._read(line, given)[1]][0]

    def leave_out(self, line: str, changed: list[str]) -> None:
        """Call as replay leaves a command out. It parks the run if any variable has `changed`."""
        parts = self._parts
        if changed and _PARK not in parts.steps.settled:
            reason = (
                f"`{line[:100]}` had another value of {', '.join(changed)} than replay gives it. Restore that and "
                "resume. If the difference is harmless, settle this as not done."
            )
            parts.steps.park(reason, origin.line(), _PARK)

    def _read(self, line: str, given: Mapping[Any, Any] | None) -> tuple[dict[str, str], str]:
        """Return a command's environment, and the name of the table of what counts in that."""
        pairs = (os.environ if given is None else given).items()
        environment = {_text(name): _text(value) for name, value in pairs}
        named = set(_NAMED.findall(line)) - {"PWD"}
        counted = {name: value for name, value in environment.items() if self._counts(name, value, named)}
        return environment, self._table(counted)

    def _counts(self, name: str, value: str, named: set[str]) -> bool:
        if value == str(os.getpid()) != self._at_start.get(name):  # One that was given may equal the id by chance.
            return False
        return name in named or value != self._at_start.get(name) or not self._is_local(name)

    def _is_local(self, name: str) -> bool:
        """Whether a variable belongs to the place where the attempt runs. All do under `verify`."""
        recorder = self._parts.files.recorder
        is_runners = recorder.home.is_fresh and name not in self._parts.settings.private
        return is_runners or recorder.is_trial or name in self._ignored or bool(_OF_THE_SESSION.fullmatch(name))

    def _other_values(self, then: Digests, environment: dict[str, str]) -> list[str]:
        return [name for name in then if name in environment and self._digest(environment[name]) != then[name]]

    def _table(self, variables: dict[str, str]) -> str:
        """Note these variables' digests once, and return a name for them."""
        last, name = self._last
        if last != variables:
            path = variables.get("PATH", "")
            digests = {name: self._digest(value) for name, value in sorted(variables.items()) if name != "PATH"}
            name = digest(repr((digests, path)).encode())[:12]
            with self._parts.files.recorder.lock:
                if name not in self._tables:
                    self._parts.files.recorder.add(notes.PROCESS, _TABLES, name, digests, path)
                    self._parts.files.recorder.hand_over()
                    self._tables[name] = digests, path
            self._last = variables, name
        return name

    def _digest(self, value: str) -> str:
        """A secret counts by its variable's name, so that it may be rotated."""
        return digest(self._seed + self._parts.describer.crossing(value, "")[0].encode())[:8]


def _text(word: object) -> str:
    return os.fsdecode(word) if isinstance(word, bytes) else str(word)


def _program(name: str, path: str) -> str | None:
    """Terminals add folders of their own to PATH, so it counts only by the programs that it finds."""
    places = (os.path.join(folder, name) for folder in path.split(os.pathsep))
    return next((os.path.realpath(place) for place in places if raw.status(place)), None)
