"""Sums up each line of the queue, at a cost that does not grow with the queue's length.

The query steps through the index from the front of one line to the front of the next. To deal turns, it is enough to
know that a line has more runs waiting than there are runs going, so its count stops there. Counters in a table would
be exact, but every submit and claim of a line would then wait for one row.

A step costs far more than counting a run does. So if there are very many lines, the rest are counted in one pass.
"""

from __future__ import annotations

from lookahead.store.primary import Lane
from lookahead.store.turns import Line

_IDLE_LINES = 200  # Of one submitter's lines with no run going, only so many are looked at.
_MOST_STEPS = 500
_KEY = "priority, submitter, program"
_COUNTS = "count(*) AS queued, count(*) FILTER (WHERE admitted) AS returned, min(submitted) AS oldest"
_IN_LINE = f"FROM runs WHERE state = 'queued' AND ({_KEY}) = (line.priority, line.submitter, line.program)"
_LINES = f"""
    WITH RECURSIVE line AS (
        (SELECT {_KEY}, 1 AS step FROM runs WHERE state = 'queued' ORDER BY {_KEY} LIMIT 1)
        UNION ALL
        SELECT next.*, step + 1 FROM line, LATERAL (
            SELECT {_KEY} FROM runs
            WHERE state = 'queued' AND ({_KEY}) > (line.priority, line.submitter, line.program) ORDER BY {_KEY} LIMIT 1
        ) next WHERE step < {_MOST_STEPS}
    ), going AS (
        SELECT {_KEY}, count(*) AS running FROM runs WHERE state = 'running' GROUP BY {_KEY}
    ), waiting AS (
        SELECT {_KEY}, counts.* FROM line, LATERAL (
            SELECT {_COUNTS} FROM (
                SELECT admitted, submitted {_IN_LINE} ORDER BY admitted DESC, submitted
                LIMIT %s::bigint + (SELECT coalesce(sum(running), 0) FROM going)
            ) front
        ) counts
        UNION ALL
        SELECT rest.* FROM (SELECT * FROM line WHERE step = {_MOST_STEPS} LIMIT 1) line, LATERAL (
            SELECT {_KEY}, {_COUNTS} FROM runs
            WHERE state = 'queued' AND ({_KEY}) > (line.priority, line.submitter, line.program) GROUP BY {_KEY}
        ) rest
    ), counted AS (
        SELECT {_KEY}, coalesce(queued, 0) AS queued, coalesce(returned, 0) AS returned,
            coalesce(running, 0) AS running, coalesce(extract(epoch FROM oldest)::float8, 0) AS oldest
        FROM waiting FULL JOIN going USING ({_KEY})
    )
    SELECT {_KEY}, queued, returned, running, oldest, team FROM (
        SELECT *,
            rank() OVER (PARTITION BY team, submitter, running + returned > 0 ORDER BY priority DESC, oldest) AS nth
        FROM counted, coalesce(substring(program FROM '^team:([^/]*)/'), '') team
    ) ranked WHERE running + returned > 0 OR nth <= {_IDLE_LINES}
"""


async def read_lines(lane: Lane, enough: int | None) -> list[Line]:
    """A line's count of queued runs may stop at `enough` more than all the runs going. With None it is exact."""
    return [Line(*row) for row in await lane.run(_LINES, [enough], barrier=False)]
