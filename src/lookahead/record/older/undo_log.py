"""Reads the log by which a local run in format 1 could take its changes to files back."""

from __future__ import annotations

from lookahead.process.own_libraries import msgpack
from lookahead.record import spool

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    Image = tuple[str, int, int, int, bytes]  # Kind, mode, size, time, and the content or the name of its blob.


class UndoLog:
    def __init__(self, home: str) -> None:
        """`home` is the run's folder among the state. A cluster run has none, and no log."""
        self.originals: dict[str, Image] = {}
        self.tallies: dict[str, int] = {}  # Of the files that were only appended to.
        self.left: dict[str, Any] = {}  # How the run had left each file, if it was done with it.
        self.kept: dict[tuple[str, str], Image] = {}
        self.shared: set[str] = set()
        count = 0
        for data in spool.read(f"{home}/undo") if home else ():
            kind, *fields = msgpack.unpackb(data, use_list=False, unicode_errors="surrogatepass")
            if kind in ("found", "original"):
                self.originals[fields[0]] = fields[1]
                if kind == "found" and fields[2]:
                    self.tallies[fields[0]], count = count, count + 1
                elif not fields[2]:
                    self.tallies.pop(fields[0], None)
            elif kind in ("left", "changing"):
                self.left[fields[0]] = fields[1] if kind == "left" else None
            elif kind == "kept":
                self.kept[fields[0], fields[1]] = fields[2]
            elif kind == "foreign" or (kind == "stuck" and fields[1]):
                self.shared.add(fields[kind == "foreign"])
