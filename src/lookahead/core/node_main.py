"""The entry point of a runner's or a relay's process, which `cluster.node` starts in its own place."""

from __future__ import annotations

import pickle
import sys
from collections.abc import Callable
from typing import Any

from lookahead.core.errors import UsageError, say


def run(main: Callable[[Any], object]) -> None:
    """Call `main` with the pickled `Setup` in the open file whose descriptor is the first argument.

    The other arguments are only there to be seen in a list of processes.
    """
    with open(int(sys.argv[1]), "rb") as file:
        setup = pickle.load(file)
    try:
        main(setup)
    except UsageError as error:
        say(str(error))
        sys.exit(2)
