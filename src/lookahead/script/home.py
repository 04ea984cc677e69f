"""Where an attempt runs, and what follows from that for its files and its record.

A local run works in the user's own folder, which keeps the changes of every attempt, and its record is on the same
machine. A cluster run gets a fresh copy of its folder in each attempt, and its record is in the store. A *trial*, as by
`verify`, replays either kind of run, and changes nothing.
"""

from __future__ import annotations

import os
from time import monotonic

from lookahead.core.messages import MAX_RESULT
from lookahead.core.settings import RUN_FOLDER_PREFIX, run_folder
from lookahead.core.tuples import NamedTuple
from lookahead.process import mounts

LEASE = 2.0
"""For how many seconds after the store's last answer a cluster run may change shared files. A takeover takes longer."""

_MIB = 1 << 20


class Room(NamedTuple):
    """How many bytes an attempt may add to the record, by purpose."""

    looks: int  # The notes of what the script has learnt about files.
    copies: int  # Of the files that it has read.
    spare_copies: int  # Those of them that may never be needed.
    rows: int  # That it has read from SQLite.
    output: int  # Of each command.


class Home:
    """What both kinds have in common. Paths of folders end with a slash, except for `state`."""

    is_fresh: bool  # The working folder has nothing from an earlier attempt.
    is_local = False  # This attempt writes its record to this machine's disk, and has a sidecar for its gateway.
    state = ""  # The folder in which a local run keeps its record and its copies of files.
    new_folders: tuple[str, ...] = ()  # Those besides its own that each attempt has to itself, with no final slash.
    mounts: frozenset[str] = frozenset()  # What lies within those, and is not new.
    room: Room
    saves: tuple[int, float]  # How many changes to files may each wait for a save, and then what share of the time.

    def __init__(self, is_trial: bool) -> None:
        self.is_trial = is_trial
        self.root = os.getcwd().rstrip("/") + "/"  # The folder in which the script starts.
        self.top = self.root  # The highest folder that belongs to the run.

    def is_made_anew(self, path: str) -> bool:
        """Tell whether this path lies in a folder of which each attempt gets a fresh copy."""
        return False

    def is_in_other_copy(self, path: str) -> bool:
        """Tell whether this path lies in the folder of another attempt, which had another name than this one's."""
        return False

    def has_lease(self) -> bool:
        """Tell whether no other attempt can have taken the run over."""
        return True

    def renew_lease(self, asked_at: float) -> None:
        """Note that a save has been answered, which was asked for at that time of the monotonic clock."""


class LocalHome(Home):
    """It needs no lease, since a lock on the run's state keeps other attempts out."""

    is_fresh = False
    room = Room(128 * _MIB, 1024 * _MIB, 64 * _MIB, 64 * _MIB, 4 * MAX_RESULT)
    saves = 2, 0.02

    def __init__(self, run_id: str, is_trial: bool = False) -> None:
        super().__init__(is_trial)
        self.is_local = not is_trial
        self.state = os.path.abspath(run_folder(run_id))


class ClusterHome(Home):
    is_fresh = True
    room = Room(32 * _MIB, 64 * _MIB, 4 * _MIB, 4 * _MIB, MAX_RESULT)
    saves = 8, 0.01

    def __init__(self, is_trial: bool = False, new_folders: tuple[str, ...] = ()) -> None:
        super().__init__(is_trial)
        if new_folders:
            self.mounts = frozenset(mounts.kinds("self")) - {"/"}
            self.new_folders = tuple(path for path in new_folders if os.stat(path).st_dev == os.stat("/").st_dev)
        self._new, self._mounted = (tuple(path + "/" for path in paths) for paths in (self.new_folders, self.mounts))
        if self.root.endswith("/script/") and not is_trial:  # A runner makes the folder above it too.
            self.top = self.root.removesuffix("script/")
        above, prefix, name = self.top.rpartition(f"/{RUN_FOLDER_PREFIX}")  # A spare name adds to the usual one.
        self._usual_top = (above + prefix + name.rstrip("/").partition("-")[0],) if prefix and not is_trial else ()
        self._leased_until = 0.0

    def is_made_anew(self, path: str) -> bool:
        path += "/"
        return path.startswith(self.top) or (path.startswith(self._new) and not path.startswith(self._mounted))

    def is_in_other_copy(self, path: str) -> bool:
        return path.startswith(self._usual_top) and not (path + "/").startswith(self.top)

    def has_lease(self) -> bool:
        return monotonic() < self._leased_until

    def renew_lease(self, asked_at: float) -> None:
        self._leased_until = asked_at + LEASE
