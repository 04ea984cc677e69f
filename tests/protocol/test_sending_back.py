"""When a run that waits for its team's budget gives up its place on a runner. All on a virtual clock."""

import asyncio
import time
from unittest.mock import Mock

import pytest
from support.virtual import run_virtually

from lookahead.gateway.runs.tenancy import STAY_SECONDS, Tenancy

pytestmark = pytest.mark.quick


class Waiting:
    """An attempt, and its purse, which is empty from some time on."""

    def __init__(self, since):
        self.claims, self._since, self.stayed = Mock(purse=self), time.monotonic() + since, None

    seconds_waited = property(lambda self: time.monotonic() - self._since)
    is_empty = property(lambda self: self.seconds_waited >= 0)

    def stand_down(self):
        self.stayed = int(self.seconds_waited)


@pytest.mark.parametrize(
    ("places", "apart", "stays"),
    [(4, 0, [0, 0]), (4, 1, [0, STAY_SECONDS]), (3, 1, [0, 0]), (6, 0, [STAY_SECONDS] * 2)],
)
def test_waiting_runs_go_back_at_once_only_while_places_are_short(places, apart, stays):
    async def scenario():
        runs = [Waiting(0), Waiting(apart)]

        def live():
            return [run for run in runs if run.stayed is None]

        accounts = Mock(weights={"poor": 1, "rich": 1}, balances={"poor": Mock(is_spent=True)})
        fleet = Mock(room=lambda enough, team: min(enough, places - len(live())))
        sending = asyncio.create_task(Tenancy(accounts, fleet, lambda: len(live())).send_back(live))
        await asyncio.wait([sending], timeout=2 * STAY_SECONDS)
        return [run.stayed for run in runs]

    assert run_virtually(scenario()) == stays
