"""The ways in which a file can be changed, and the changes of one tool call."""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.images import Image

APPEND, EDIT, OVERWRITE, CREATE, CONNECT = "append", "edit", "overwrite", "create", "connect"
UNLINK = "unlink"  # It is removed, or another is renamed over it.
MOVE = "move"  # It is renamed, so its content lives on.
REPLACE, EXCLUSIVE = "replace", "exclusive"  # Told apart in a cluster: a rename over it, and `open(path, "x")`.

WHOLE, DATABASE, APPENDED, PIECE, TOKEN, MARK = range(6)
SAVED, MAY_REWRITE, REWROTE = 1, 2, 4  # The flags of a mark. With neither of the last two, the tool has only appended.

Change = tuple[int, str, int, str]
"""Its kind; a path, from the top of the run's folder if it lies there; a mode (0 if it is gone), or a piece's
offset; and a content's digest, or a token that the undo log can redeem.

A mark says that a cluster run's tool has changed a file elsewhere. With no path, it may have changed any."""

AT_END = -1
_MOST_BYTES = 8 << 20

Listing = dict[str, tuple[int, int, int]]


class Work:
    """What a body does to files in one stretch. All paths are absolute."""

    __slots__ = (
        "_bytes",
        "before",
        "effect",
        "endings",
        "in_order",
        "is_opaque",
        "listing",
        "paths",
        "pieces",
        "sizes",
        "suspects",
    )

    def __init__(self, in_order: bool, effect: int = 0) -> None:
        self.effect = effect  # The step's number, if it is a side effect.
        self.in_order = in_order  # No other thread or task is likely to be writing meanwhile.
        self.is_opaque = False  # It has connected to a database or started a process.
        self.paths: set[str] = set()  # To be saved whole.
        self.pieces: dict[str, list[tuple[int, bytearray]]] = {}  # Appends, and writes to the script's open files.
        self.sizes: dict[str, int] = {}  # Of the files that it may add to, as it found them.
        self.suspects: dict[str, tuple[int, ...]] = {}  # Stamps of files that it may change unseen.
        self.before: dict[str, Image] = {}  # Of those that a command names.
        self.endings: dict[str, tuple[int, bytes]] = {}  # Of append-only files that it may rewrite unseen.
        self.listing: Listing | None = None
        self._bytes = 0

    def __bool__(self) -> bool:
        return bool(self.paths or self.pieces or self.sizes or self.suspects or self.endings) or (
            self.listing is not None
        )

    def add(self, path: str, offset: int, data: bytes) -> None:
        if path in self.paths:
            return
        pieces = self.pieces.setdefault(path, [])
        self._bytes += len(data)
        if self._bytes > _MOST_BYTES:
            self.paths.add(path)
        elif pieces and (offset == AT_END == pieces[-1][0] or offset == pieces[-1][0] + len(pieces[-1][1]) != AT_END):
            pieces[-1][1].extend(data)
        else:
            pieces.append((offset, bytearray(data)))
