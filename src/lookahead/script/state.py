"""For `files/outcomes.py`."""

from lookahead.core.errors import Unsaveable as Unsaveable
