"""Fixtures that tests of every part may use."""

import gc
import os
import signal
from contextlib import ExitStack, closing

import pytest
from hypothesis import settings

from lookahead.bench.environment import clear_environment

clear_environment(keep=("LOOKAHEAD_TEST_", "LOOKAHEAD_DEBUG"))
pytest.register_assert_rewrite("support")

from support.clusters import running_cluster  # noqa: E402
from support.scripts import Scripts  # noqa: E402
from support.stalls import changes_for  # noqa: E402

from lookahead.sim.process import Simulator  # noqa: E402
from lookahead.sim.settings import REAL_LATENCY  # noqa: E402

pytest_plugins = ["support.batches", "support.causes", "support.last_words", "support.stalls", "support.tiers"]

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")

# A shell's background job ignores SIGINT, and so would every script that a test tries to interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)
# So does `nohup` with SIGHUP. A script on a runner has the default, which is also what a handler becomes in a child.
if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
    signal.signal(signal.SIGHUP, lambda *_: None)

QUICK = dict.fromkeys(REAL_LATENCY, 0.05) | {"ask": 0.2}


def pytest_configure(config):
    """Linux may share busy cores equally between sessions. Each node and script has one, so each worker needs one too.

    Otherwise all workers, with their simulators and mock servers, get as much as one script.
    """
    if hasattr(config, "workerinput") and os.getpgrp() != os.getpid():
        os.setsid()


def pytest_collection_finish():
    """A collection that walked the whole suite's objects would stop a test, and its servers, for half a second."""
    gc.collect()
    gc.freeze()


@pytest.fixture(scope="session")
def sim():
    with Simulator(latency=QUICK) as simulator:
        yield simulator


@pytest.fixture
def start_sim():
    """Starts simulators of the test's own. With a `scale`, latencies are the real ones times that."""
    with ExitStack() as stack:

        def start(latency=None, **options):
            latency = ({} if "scale" in options else QUICK) | (latency or {})
            return stack.enter_context(Simulator(latency=latency, **options))

        yield start


@pytest.fixture
def scripts(tmp_path, sim, request):
    with closing(Scripts(tmp_path, sim, changes_for(request.node))) as running:
        yield running


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Two runners and two gateways with no quota, shared by a module's tests. Do not harm it.

    It is not kept for longer, because idle clusters take much of a small machine.
    """
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--runners=2", "--gateways=2") as running:
        yield running


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts clusters of the test's own, given the flags of `cluster up`."""
    with ExitStack() as stack:
        yield lambda *flags: stack.enter_context(running_cluster(tmp_path_factory.mktemp("cluster"), *flags))
