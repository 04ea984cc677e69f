"""The parts of the runtime that the adapter for subprocesses uses."""

from __future__ import annotations

from lookahead.core.tuples import NamedTuple

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.core.settings import Settings
    from lookahead.record.arguments import Describer
    from lookahead.script.boundary.parts import Crossings
    from lookahead.script.calls.tools import Tools
    from lookahead.script.files.tracker import Files
    from lookahead.script.home import Home
    from lookahead.script.link import Link
    from lookahead.script.ordering.writes import Writes
    from lookahead.script.output.printed import Prefix
    from lookahead.script.output.streams import Streams
    from lookahead.script.replay.steps import Steps

    pass


class Commands(NamedTuple):
    steps: Steps
    home: Home
    link: Link
    settings: Settings
    crossings: Crossings
    describer: Describer
    files: Files
    prefix: Prefix
    streams: Streams
    tools: Tools
    writes: Writes
