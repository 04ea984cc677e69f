"""A small filesystem for each node, kept in memory. Make them only in a mount namespace of your own."""

from __future__ import annotations

import errno
import fcntl
import os
import shutil
import struct
import subprocess
import sys
import time
from pathlib import Path

SIZE = 4 << 30
_SLACK = 32 << 20
_EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSH = 0x8004587D, 2


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True, capture_output=True)


class Disk:
    """A tmpfs, on which every write counts as synced."""

    def __init__(self, path: Path) -> None:
        self.path, self._ballast = path, path / "ballast"
        path.mkdir(parents=True, exist_ok=True)
        self._mount()

    def _mount(self) -> None:
        _run("mount", "-t", "tmpfs", "-o", f"size={SIZE},mode=755", "disk", self.path)

    def _take_most(self) -> None:
        """Use up nearly all of the free space, but not the memory that writing to it would."""
        _run("mount", "-o", f"remount,size={shutil.disk_usage(self.path).used + _SLACK}", self.path)

    def fill(self) -> None:
        self._take_most()
        self.top_up()

    def top_up(self) -> None:
        """Take what has been freed since `fill`."""
        with self._ballast.open("ab", buffering=0) as ballast:
            for size in (1 << 20, 1 << 10):
                try:
                    while True:
                        ballast.write(bytes(size))
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise

    def make_room(self) -> None:
        self._ballast.unlink()
        _run("mount", "-o", f"remount,size={SIZE}", self.path)

    def lose_power(self) -> None:
        """No process may be using the disk."""

    def copy_to(self, copy: Path) -> None:
        _run("cp", "-a", self.path, copy)

    def replace(self, copy: Path | None) -> None:
        """Empty the disk, then move the copy's files onto it if there is one."""
        _run("find", self.path, "-mindepth", "1", "-delete")
        if copy:
            _run("cp", "-a", f"{copy}/.", self.path)
            shutil.rmtree(copy)
        _run("sync", "--file-system", self.path)


class BlockDisk(Disk):
    """An ext4 on a loop device, which forgets what was not synced when it loses power."""

    def __init__(self, path: Path, image: Path) -> None:
        self._image = image
        with image.open("wb") as file:
            file.truncate(SIZE)
        _run("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", image)
        super().__init__(path)
        (path / "lost+found").rmdir()

    def _mount(self) -> None:
        _run("mount", "-o", "loop,noinit_itable", self._image, self.path)

    def _take_most(self) -> None:
        with self._ballast.open("wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(self.path).free - _SLACK)

    def make_room(self) -> None:
        self._ballast.unlink()

    def lose_power(self) -> None:
        root = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(root, _EXT4_IOC_SHUTDOWN, struct.pack("I", _WITHOUT_FLUSH))
        os.close(root)
        for _ in range(100):  # The kernel takes a moment to close a dead process's files.
            if not subprocess.run(["umount", self.path], capture_output=True).returncode:
                break
            time.sleep(0.05)
        else:
            raise OSError(f"{self.path} is still in use")
        self._mount()


def make_disks(paths: dict[str, Path], images: Path) -> dict[str, Disk]:
    images.mkdir()
    _run("mount", "-t", "tmpfs", "images", images)
    try:
        return {name: BlockDisk(path, images / name) for name, path in paths.items()}
    except (OSError, subprocess.CalledProcessError):
        print("With no ext4 on a loop device, which needs root, power loss keeps unsynced writes.", file=sys.stderr)
        return {name: Disk(path) for name, path in paths.items()}
