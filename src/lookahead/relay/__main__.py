"""Runs a relay whose pickled `Setup` is in an open file. `cluster.node` starts this in its own place.

The arguments after that file's descriptor are only there to be seen in a list of processes.
"""

import pickle
import sys

from lookahead.core.errors import UsageError, say
from lookahead.relay.node import main

with open(int(sys.argv[1]), "rb") as _file:
    _setup = pickle.load(_file)
try:
    main(_setup)
except UsageError as _error:
    say(str(_error))
    sys.exit(2)
