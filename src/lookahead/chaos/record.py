"""What was seen from outside the runtime, as a folder that can be gathered on one machine and checked on another.

record.json      the clients' results, the tool server's log, and the faults if they are known
script/          the folder that was submitted
traces/**.jsonl  what each attempt received, written by the script itself; any layout of subfolders
"""

from __future__ import annotations

import json
from collections import defaultdict
from pathlib import Path
from typing import Any

import msgspec

from lookahead.core.errors import UsageError

VERSION = 1


class Served(msgspec.Struct):
    """A call in the tool server's log. Times are by the server's clock."""

    tool: str
    args: dict[str, Any]
    start: float
    status: str
    end: float | None = None
    result: Any = None
    peer: str | None = None  # The address that it came from.


class Received(msgspec.Struct):
    """A result that the script's own code was given."""

    tool: str
    args: dict[str, Any]
    result: Any
    raised: bool = False
    once: bool = False


class Answer(msgspec.Struct):
    """How one command that waited for a run ended. The code is None if it never did."""

    code: int | None
    stdout: str
    stderr: str
    began: float
    ended: float


class Run(msgspec.Struct):
    script: str
    args: list[str]
    answers: list[Answer] = []
    reread: Answer | None = None  # The same question, put again after the last fault.
    served: list[Served] = []
    rows: list[tuple[int, int, str]] | None = None  # What it has left in the database, if it uses one.
    superseded: list[tuple[int, int]] = []  # The ranges of its output that a finished run says do not count.
    was_lost: bool = False  # The cluster had shown it to its client, and later did not know it.


class Fault(msgspec.Struct):
    name: str
    nodes: list[str]
    roles: list[str]
    began: float
    ended: float
    addresses: list[str] | None = None  # Of its nodes. Older records have none.

    def hit_sender_of(self, call: Served) -> bool:
        return self.addresses is None or call.peer in self.addresses


class Record(msgspec.Struct):
    runs: dict[str, Run]
    faults: list[Fault] | None = None  # None if they were injected from outside and not written down.
    quota: int | None = None
    peak: int = 0  # The most model calls that the server held at once.
    refused: int = 0
    unrecovered: list[str] = []  # Nodes that did not come back by themselves.
    version: int = VERSION

    def save(self, folder: Path) -> None:
        (folder / "record.json").write_bytes(msgspec.json.encode(self))

    @classmethod
    def load(cls, folder: Path) -> Record:
        try:
            record = msgspec.json.decode((folder / "record.json").read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            raise UsageError(f"{folder} holds no record ({error}); `lookahead chaos load` writes one") from None
        if record.version != VERSION:
            raise UsageError(f"{folder} has a record of version {record.version}, and this checker reads {VERSION}")
        return record


def read_traces(folder: Path) -> dict[str, list[list[Received]]]:
    """For each run, what each of its attempts received."""
    attempts: dict[str, list[list[Received]]] = defaultdict(list)
    for path in sorted(folder.rglob("*.jsonl")):
        attempt: list[Received] = []
        # A crash can leave the last line unfinished, or fill the file's end with zeros.
        for line in path.read_text(errors="replace").partition("\0")[0].split("\n")[:-1]:
            entry = json.loads(line)
            if "attempt" in entry:
                attempts[entry["attempt"]].append(attempt := [])
            else:
                attempt.append(msgspec.convert(entry, Received))
    return attempts
