"""A pseudo-terminal that stands in for the script's own terminal, for what a subprocess prints."""

from __future__ import annotations

import fcntl
import os
import select
import termios
from contextlib import suppress

from lookahead.process import descriptors

_OUTPUT_FLAGS, _LOCAL_FLAGS = 1, 3


class Terminal:
    def __init__(self, real: int) -> None:
        self._real = real
        master, both_ways = os.openpty()
        self.master = descriptors.keep(master, is_one_of_many=True)
        self._name = os.ttyname(both_ways)
        self.slave = descriptors.keep(os.open(self._name, os.O_WRONLY | os.O_NOCTTY), is_one_of_many=True)
        os.close(both_ways)
        self._modes = termios.tcgetattr(real)
        self._output_flags = self._modes[_OUTPUT_FLAGS]
        self._modes[_OUTPUT_FLAGS] &= ~termios.OPOST  # The real terminal does that.
        termios.tcsetattr(self.slave, termios.TCSANOW, self._modes)
        self._modes = termios.tcgetattr(self.slave)
        self._wants_keys = False
        self.follow()

    def follow(self) -> None:
        """Keep the two alike. An editor sets the modes of its output, and a pager also opens it to read keys."""
        with suppress(OSError, termios.error):
            fcntl.ioctl(self.master, termios.TIOCSWINSZ, fcntl.ioctl(self._real, termios.TIOCGWINSZ, bytes(8)))
            if (modes := termios.tcgetattr(self.master)) != self._modes:
                self._modes = list(modes)
                modes[_OUTPUT_FLAGS] = self._output_flags
                termios.tcsetattr(self._real, termios.TCSANOW, modes)
                self._wants_keys = not modes[_LOCAL_FLAGS] & termios.ICANON and self._has_reader()
            if self._wants_keys:
                keys = os.open(os.ttyname(self._real), os.O_RDONLY | os.O_NOCTTY | os.O_NONBLOCK)
                try:
                    if select.select([keys], [], [], 0)[0]:
                        os.write(self.master, os.read(keys, 1024))
                finally:
                    os.close(keys)

    def _has_reader(self) -> bool:
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                for fd in os.listdir(f"/proc/{pid}/fd"):
                    link = f"/proc/{pid}/fd/{fd}"
                    with suppress(OSError):
                        if os.readlink(link) == self._name and os.lstat(link).st_mode & 0o400:
                            return True
        return False
