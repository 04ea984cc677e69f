"""A simulator in a child process, which ends with its parent."""

from __future__ import annotations

import os
import socket
import subprocess
import sys
import threading
from typing import Any, Self

import msgspec

from lookahead.core.errors import UsageError
from lookahead.sim.client import SimClient
from lookahead.sim.settings import Settings, checked


class Simulator(SimClient):
    """Listening from the moment that it is made. Takes the fields of `Settings`; port 0 is any free one."""

    def __init__(self, host: str = "127.0.0.1", port: int = 0, **settings: Any) -> None:
        self.settings = checked(settings)
        try:
            listener = socket.create_server((host, port), backlog=socket.SOMAXCONN)
        except OSError as error:
            raise UsageError(f"cannot listen on {host}:{port} ({error}): choose another --port") from None
        with listener:
            super().__init__(f"http://{host}:{listener.getsockname()[1]}")
            encoded = msgspec.json.encode(self.settings).decode()
            command = [sys.executable, "-m", __name__, str(listener.fileno()), encoded]
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, pass_fds=[listener.fileno()], process_group=0
            )
        self.stats()

    def env(self, run: str) -> dict[str, str]:
        return super().env(run) | {"AGENT_SCALE": str(self.settings.scale)}

    def close(self) -> None:
        with self.process:
            self.process.kill()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _exit_with_parent() -> None:
    os.read(0, 1)
    os._exit(0)


if __name__ == "__main__":
    from lookahead.core.machine import allow_most_files
    from lookahead.sim.server import serve

    threading.Thread(target=_exit_with_parent, daemon=True).start()
    allow_most_files()
    serve(msgspec.json.decode(sys.argv[2], type=Settings), socket.socket(fileno=int(sys.argv[1])))
