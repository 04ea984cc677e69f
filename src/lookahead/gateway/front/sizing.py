"""Estimates how many runner cores the cluster's runs need, for an autoscaler."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from statistics import fmean
from typing import NamedTuple

from lookahead.gateway.members.fleet import Runner
from lookahead.gateway.runs.programs import UNKNOWN_CORES, Program

_BUSY = 0.7  # The share of the cores that scripts should fill. The rest is for shadows and for bursts.


class Cores(NamedTuple):
    present: float  # Of the runners that take runs.
    needed: int


def cores_for(
    running: int, queued: int, runners: Sequence[Runner], sample: Sequence[Program], slots: Mapping[str, int]
) -> Cores:
    """Return the cores with which no run would wait for a runner.

    `sample` has the program of each of some running runs, and `slots` the quotas' sizes. Runs beyond those sizes would
    only wait for quota instead, so they do not count.
    """
    staying = [runner for runner in runners if not (runner.draining or runner.silent)]
    present = sum(machine.cores for machine in {runner.machine for runner in staying})
    for_cpu = fmean([program.cores for program in sample] or [UNKNOWN_CORES]) / _BUSY
    for_room = present / sum(runner.capacity for runner in staying) if staying else 0.0
    runs = running + queued
    if slots and all(any(map(program.may_need, slots)) for program in sample):
        runs = min(runs, max(running, sum(slots.values())))
    return Cores(present, math.ceil(runs * max(for_cpu, for_room)))
