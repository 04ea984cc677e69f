"""The start of a script that is one row of a local batch. `local.driver` has the other side."""

from __future__ import annotations

import gc
import os
import sys

from lookahead.core.errors import UsageError
from lookahead.process import bytecode, hashing


def become_script() -> None:
    """Its arguments are two descriptors: a file that says what to run, and the socket to the driver."""
    told, driver = map(int, sys.argv[1:])
    bytecode.keep_for_this_package()
    hashing.settle(portable=True)
    gc.disable()  # Until the script starts: imports make no garbage.
    bytecode.import_together("run", "lookahead.local.launch", "lookahead.script.options", "lookahead.script.boot")
    from lookahead.core import vault, wire
    from lookahead.local.launch import launch

    script, args, settings, parent = wire.unpack(vault.current().open(os.pread(told, os.fstat(told).st_size, 0)))
    if sys.platform == "linux":
        from lookahead.runner.family import die_with

        die_with(parent)  # Or the script would take the loss of its standard output for an error of its own.
    try:
        launch(script, args, settings, of_driver=(driver, told))
    except UsageError as error:
        sys.exit(f"lookahead: {error}")
