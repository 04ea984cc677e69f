"""Facts about the process, and inputs that libraries take in C, which differ in each attempt.

The process id itself is left real, since other programs have to find the process by it.
"""

from __future__ import annotations

import os
import sys
import time

from lookahead.process.origin import is_users
from lookahead.script.patches import replace, wrap
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.inputs.hooks import Recorder


def install(recorder: Recorder) -> None:
    def record_fields(module: Any, name: str) -> None:
        real = getattr(module, name)

        def read(*args: Any) -> Any:
            now = real(*args)
            if not is_users(sys._getframe(1).f_code.co_filename):
                return now
            fields = recorder.recorded(name, lambda: tuple(now))
            return getattr(type(now), "_make", type(now))(fields)

        replace(module, name, read)

    def record_psutil(psutil: Any) -> None:
        for name in "virtual_memory", "swap_memory":
            record_fields(psutil, name)

    def record_message_ids(utils: Any) -> None:
        @wrap(utils, "make_msgid")
        def _(make: Any, *args: Any, **kwargs: Any) -> Any:
            made = make(*args, **kwargs)  # It draws from `random`, so replay has to call it too.
            return recorder.recorded("msgid", lambda: made)

    def record_uuids(uuid_utils: Any) -> None:
        """It draws them in Rust."""

        def draw(make: Any, /, *args: Any, **kwargs: Any) -> Any:
            return uuid_utils.UUID(bytes=recorder.recorded("uuid", lambda: make(*args, **kwargs).bytes))

        def draw_number(make: Any, /, *args: Any, **kwargs: Any) -> int:
            return int.from_bytes(recorder.recorded("uuid", lambda: make(*args, **kwargs).to_bytes(16)))

        for name in "uuid4", "uuid7":
            wrap(uuid_utils, name)(draw)
            if hasattr(uuid_utils, f"_{name}_int"):  # For its `compat` module.
                wrap(uuid_utils, f"_{name}_int")(draw_number)

    def record_timestamps(pandas: Any) -> None:
        """It holds on to the real `datetime.now`."""
        real = pandas.Timestamp.now.__func__

        def now(kind: Any, tz: Any = None) -> Any:
            made = real(kind, tz)
            saved = recorder.recorded("timestamp", lambda: made.value)
            return made if saved == made.value else kind(saved, tz=tz).as_unit(made.unit)

        pandas.Timestamp.now = classmethod(now)

    if logging := sys.modules.get(
        "logging"
    ):  # A runner imported it in advance. `%(relativeCreated)d` counts from here.
        now = time.time_ns() if sys.version_info >= (3, 13) else time.time()
        vars(logging)["_startTime"] = recorder.recorded("logging began", lambda: now)
    when_imported("uuid_utils", record_uuids)
    when_imported("pandas", record_timestamps)
    record_fields(os, "times")
    record_fields(os, "getloadavg")
    when_imported("psutil", record_psutil)
    when_imported("resource", lambda module: record_fields(module, "getrusage"))
    when_imported("email.utils", record_message_ids)
