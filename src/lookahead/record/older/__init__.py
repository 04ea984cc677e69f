"""The trails of earlier releases: what each format lacks, and how to read the parts of format 1 that differ.

Releases 0.1.0, 0.2.0 and 0.3.0 wrote formats 1, 2 and 3. A run keeps the ways of the format in which it began, since
its replay has to match what was recorded then. No other module compares the number of a format.
"""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.record.notes import Note


class Lacks:
    """What a trail in this format has no record of. Each field is true if the trail lacks what it names."""

    def __init__(self, version: int) -> None:
        before_2, before_3, before_4 = version < 2, version < 3, version < 4

        self.file_notes = before_2  # It kept a log of how to undo each change instead.
        self.crossings = before_2  # Other than HTTP. A body that made any other was skipped.
        self.tool_starts = before_2  # Their order among threads.
        self.observations = before_2  # Of which clock readings anything depends on.

        self.job_series = before_3  # It numbered the jobs of all kinds in one series.
        self.later_waits = before_3  # The kinds of wait whose order only later formats keep.
        self.uvloop_order = before_3  # It has other names for uvloop's tasks, and none of its timers.
        self.clock_gettime = before_3
        self.harmless_crossings = before_3  # After Ctrl-C, even one that changes nothing counted as going on.
        self.data_in_urls = before_3  # It left every `key` and `token` out of a request's digest.
        self.client_details = before_3  # Some calls of database, gRPC and logging clients were recorded otherwise.

        self.streamed_rows = before_4  # It drew all rows of an iterator before it sent any.
        self.append_counts = before_4
        self.append_sums = before_4
        self.overlaps = before_4  # Of two threads' statements on one SQLite connection.
        self.descriptor_reads = before_4  # Of standard input, by `os.read`.
        self.logged_counts = before_4  # Of the lines written to standard error.
        self.work_items = before_4  # Every item from a queue counted as work, even one that a library took for itself.
        self.secrets_by_name = before_4  # Unless it has the fact that says so, it compared their values.

        self.stops = version == 4  # Which outcomes came after Ctrl-C. Earlier ones lack that too, but go unchecked.
        self.sandbox_files = version < 5  # It took a team's /tmp and home for another machine's disk.
        self.checkpoints = version < 5  # Of a cluster run's folder. It took a snapshot at each command's end.


def is_in_format_2(attempt: Note) -> bool:
    """Tell by its first note whether an attempt's notes about files are in format 2.

    Those lack the process id, how a clean-up has left each file, and what commands have removed.
    """
    return not attempt.process
