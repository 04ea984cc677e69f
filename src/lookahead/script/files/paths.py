"""Gives each file one name: its real path."""

from __future__ import annotations

import os

_NOT_FILES = ("/dev/", "/proc/", "/sys/")
_MOST_KNOWN = 10_000


def is_file(path: str) -> bool:
    """Rather than a pipe, a device or a view of the kernel."""
    return path.startswith("/") and (not path.startswith(_NOT_FILES) or path.startswith("/dev/shm/"))


def names_below(path: str, most: int) -> list[str]:
    """What to add to a path for itself, and for all that is in it. It stops once it has more than `most`."""
    names = [""]
    for folder, folders, files in () if os.path.islink(path) else os.walk(path):
        names += [f"{folder[len(path) :]}/{name}" for name in folders + files]
        if len(names) > most:
            break
    return names


def working_folder() -> str:
    try:
        return os.getcwd()
    except OSError:
        return ""


def absolute(path: str) -> str:
    """It stays relative once the working folder has been removed."""
    return os.path.normpath(path if path.startswith("/") else os.path.join(working_folder(), path))


class Paths:
    def __init__(self, home: str) -> None:
        """`home` is a local run's folder among the state, where nothing is followed."""
        self._home, self._runs = home, ""
        self._folders: set[str] = set()  # Those whose paths have no symbolic link in them.
        self._no_links: set[str] = set()

    def resolve(self, path: str, follow: bool) -> str:
        """Nothing for what is no file of the user's. `follow` is for a symbolic link at the path's end."""
        if path.startswith("/") and not is_file(path):
            return ""
        try:
            folder, name = os.path.split(path if path.startswith("/") else os.path.join(os.getcwd(), path))
            if name in ("", ".", ".."):
                real = os.path.realpath(path)
            else:
                real = os.path.join(self._real_folder(folder), name)
                real = os.path.realpath(real) if follow and os.path.islink(real) else real
        except (OSError, ValueError):
            return ""
        if self._home and not self._runs:
            self._runs = os.path.join(os.path.dirname(os.path.realpath(self._home)), "")
        return "" if self._runs and real.startswith(self._runs) else real

    def last_name(self, path: str) -> str:
        """Of the file that would be opened."""
        if path not in self._no_links:
            if os.path.islink(path):
                path = self.resolve(path, follow=True)
            elif len(self._no_links) < _MOST_KNOWN:
                self._no_links.add(path)
        return path.rpartition("/")[2]

    def forget(self, path: str, may_be_link: bool) -> None:
        """Something else is about to be at this path."""
        if may_be_link or path in self._folders:
            self._folders.clear()
            self._no_links.clear()

    def _real_folder(self, folder: str) -> str:
        if folder not in self._folders and (real := os.path.realpath(folder)) != folder:
            return real
        self._folders.add(folder)
        return folder
