"""Commands that a pass runs in a throwaway copy, only to learn the prompts that follow them.

The script still runs each in its turn. If that prints something else, its next request differs from the early one,
which goes unused. So a rehearsal can cost calls, and never changes a result. The script tells the shadow what each real
command gave. A pass goes on from that, and rehearses no more once the two keep differing.

It is off unless a mark asks for it, since a command that the script would never have run may print a secret into a
prompt. Turn it on for coding agents over many tasks, which it makes about three times as fast: see
journal/rehearsals.md.
"""

from __future__ import annotations

import functools
import marshal
import os
import pickle
import sys
from typing import Any

from lookahead.core.identity import digest
from lookahead.core.tool_marks import REHEARSE, ToolMarks
from lookahead.shadow.errands import foresight, orders
from lookahead.shadow.guesses import peeks
from lookahead.shadow.heap import fresh, view
from lookahead.shadow.models.registry import model, natively
from lookahead.shadow.state import MADE_UP, S
from lookahead.shadow.values import ABSTRACT, ALL, NEVER, Blocked, Unknown
from lookahead.shadow.worlds import deps_of, is_known, settle

_NOTED = "rehearsed "
"""Begins the name of a weight that has the digest of a rehearsal's exit code or output, once a pass has used that."""
_RECENT, _MOST_WRONG = 6, 3
_MOST_STEPS = 32
_REMEDY = "keep times, durations and ids out of what the commands print"
Files = dict[str, bytes]


class _Folder:
    """What a pass has done in one working folder that the script has yet to do."""

    def __init__(self) -> None:
        self.steps: list[tuple[Files, Any]] = []  # The commands that change files, each after the script's own files.
        self.files: Files = {}  # Those that the script has written since the last such command.
        self.seen: dict[str, Any] = {}  # By path: what `S.files` had at the last command.
        self.history = ""  # A digest of the commands that change files.
        self.inputs = ""  # A digest of the files that were written last.
        self.waits = 0  # What the last command waits on.


def install(marks: ToolMarks) -> None:
    """Call in a snapshot."""
    if marks.has(REHEARSE) and "subprocess" in sys.modules:
        _model(sys.modules["subprocess"], marks)


def _model(subprocess: Any, marks: ToolMarks) -> None:
    class Rehearsed(subprocess.CompletedProcess):  # type: ignore[misc]
        """Its output is compared with the real one only if the script looks at it."""

        def __init__(self, given: Any, name: str, outcome: Any) -> None:
            self.args, self.returncode, self._name, self._outcome = given, _used(name, outcome, 0), name, outcome

        stdout = property(lambda self: _used(self._name, self._outcome, 1))
        stderr = property(lambda self: _used(self._name, self._outcome, 2))

    def run(plain: Any, /, *args: Any, **options: Any) -> Any:
        unseen = natively(plain, *args, **options)  # That counts the side effect.
        if plain is subprocess.check_output:
            options = {"stdout": orders.PIPE, "check": True} | options
        if len(args) != 1 or S.replaying or not foresight.applies() or type(unseen) is not Unknown:
            return unseen
        try:
            name, outcome = _foresee(marks, args[0], options)
        except Blocked as blocked:
            return unseen if blocked.deps == NEVER else Unknown(blocked.deps)
        if outcome[0] and options.get("check"):
            error = subprocess.CalledProcessError(outcome[0], args[0], *outcome[1:])
            if any(catches(error) for catches in S.catchers):
                for part in range(3):
                    _used(name, outcome, part)
                raise error
            return unseen  # The script does not expect this, so the copy may be the cause.
        done = fresh(Rehearsed(args[0], name, outcome))
        return done.stdout if plain is subprocess.check_output else done

    for function in subprocess.run, subprocess.check_output:
        model(function)(functools.partial(run, function))


def _foresee(marks: ToolMarks, given: Any, options: dict[str, Any]) -> tuple[str, Any]:
    """Return a rehearsal's name and outcome, or no name and the script's own outcome. Raise `Blocked` for neither."""
    S.unrepeatable, S.oldest_change = S.unrepeatable + 1, -1
    if not is_known(cwd := options.get("cwd")):
        raise Blocked(_awaited(deps_of(cwd)))
    path = os.path.abspath(settle(cwd) or ".")
    folder: _Folder = S.twins.setdefault(hash((_NOTED, path)), (None, _Folder()))[1]
    waits, folder.waits = folder.waits, 0
    try:
        return _in_folder(marks, folder, path, given, options, waits)
    except Blocked as blocked:
        folder.waits = blocked.deps & ~NEVER
        raise


def _in_folder(marks: ToolMarks, folder: _Folder, path: str, given: Any, options: Any, waits: int) -> tuple[str, Any]:
    is_clear = is_known((given, options))
    run = orders.describe_run(*settle((given, options))) if is_clear else None
    line = " ".join(run.words) if run else ""
    near = (name for name in S.files if name.startswith(path + "/") or os.path.basename(name) in line)
    written = {name: S.files[name] for name in near if folder.seen.get(name) is not S.files[name]}
    folder.seen |= written
    if not is_clear:
        raise Blocked(_awaited(deps_of((given, options))))
    if not run or not (mark := run.mark_in(marks, REHEARSE)) or run.mark_in(marks):
        raise Blocked(NEVER)
    count = S.effects[run.name] = S.effects.get(run.name, 0) + 1
    name = f"{run.name}#{count - 1}"
    real = S.facts.values.get(name) if S.guard & S.limit == ALL else None
    contents = {name: view(content) for name, content in written.items()}
    if not (dark := [content for content in contents.values() if type(content) in ABSTRACT or deps_of(content)]):
        files = {name: content.getvalue().encode(errors="replace") for name, content in contents.items()}
        folder.files |= files
        folder.inputs = digest(marshal.dumps(files, 0)) if files else folder.inputs
    asked = digest(folder.history.encode(), folder.inputs.encode(), marshal.dumps(tuple(run), 0))
    steps, parts = [*folder.steps, (dict(folder.files), tuple(run))], S.facts.results.get(f"{asked}.0.0.early")
    if not real:
        S.wakes.add(told := S.pending(name))
        # A command with new files of its own is taken to begin another task. Any other needs the one before it.
        if deps := (deps_of(dark) or NEVER) if dark else 0 if parts or written else waits:
            raise Blocked(told if deps & NEVER else _awaited(deps))
        parts = parts or _start(asked, mark.name, steps)
        if not parts:
            raise Blocked(told)
    found = marshal.loads(parts[0].data) if parts else (None, False)
    if type(found) is str:
        S.stop(f"commands cannot be rehearsed here ({found})", "allow user namespaces, on Linux 5.12 or later")
        found = None, False
    if found[1]:
        folder.steps, folder.files, folder.history = steps, {}, asked
    if real:
        folder.steps, folder.files = [], {}  # All that is on the disk now.
        return "", pickle.loads(real)
    if not found[0]:
        raise Blocked(told)
    return name, found[0]


def _start(asked: str, mark: str, steps: list[tuple[Files, Any]]) -> Any:
    if _keep_differing():
        S.stop("rehearsals have stopped, since the real commands kept printing something else", _REMEDY)
        return None
    packed = orders.PREFIX + marshal.dumps((REHEARSE, (os.getcwd(), steps)))
    return None if len(steps) > _MOST_STEPS or MADE_UP.encode() in packed else peeks.peek(asked, mark, packed)


def _awaited(deps: int) -> int:
    S.wakes.add(deps)
    return deps


def _used(name: str, outcome: Any, part: int) -> Any:
    if name and (weight := f"{_NOTED}{name} {part}") not in S.facts.weights:
        S.weigh(weight, _digest(outcome[part]))
    return outcome[part]


def _digest(value: object) -> str:
    return digest(ascii(value).encode())


def _keep_differing() -> bool:
    """Tell whether half of the last few commands that were rehearsed have then given the script something else."""
    if (key := hash(_NOTED)) not in S.twins:
        wrong = []
        for name, real in S.facts.values.items():
            noted = {part: seen for part in range(3) if (seen := S.facts.weights.get(f"{_NOTED}{name} {part}"))}
            if noted and real:
                wrong.append(any(seen != _digest(pickle.loads(real)[part]) for part, seen in noted.items()))
        S.twins[key] = None, sum(wrong[-_RECENT:]) >= _MOST_WRONG
    return bool(S.twins[key][1])
