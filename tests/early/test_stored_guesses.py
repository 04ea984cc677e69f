"""What a provider has stored for an unused guess is deleted, whatever is killed, and nothing else is."""

import contextlib
import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from support.clusters import primary
from support.mock_provider import MockProvider, events
from support.waiting import wait_until

from lookahead.core.config import load

SCRIPT = """
    ask("first")
    for prompt in "a", "b":
        print(ask(prompt, "/v1/responses", stream={stream}))
"""
FAILING = "json.loads(ask('first'))['missing']\nask('unused', '/v1/responses')"
LATER = "ask('later', '/v1/responses')"


@pytest.fixture
def provider(scripts):
    """It stores each answer as it begins. One that `is_held` goes on only when that turns false."""
    with MockProvider(scripts) as server:
        server.stored, server.is_held, server.refuses, numbers = set(), False, False, itertools.count()

        def answer(request):
            if request.command == "DELETE":
                if server.refuses:
                    return request.reply({}, 403)
                server.stored.discard(request.path.rpartition("/")[2])
                return {}
            server.stored.add(name := f"{request.prompt}_{next(numbers)}")
            fields = {"id": name, "status": "completed", "output": [{"type": "message"}]}
            if request.fields.get("stream"):
                start, end = (events({"type": f"response.{it}", "response": fields}) for it in ("created", "completed"))
                return request.stream(start, lambda: not server.is_held, end)
            wait_until(lambda: not server.is_held)
            return fields

        server.answer = answer
        yield server


def entries(scripts):
    return [path for path in scripts.state.glob("stored-guesses/*") if path.stat().st_size]


def prompts_stored(provider):
    return sorted(name.partition("_")[0] for name in provider.stored)


def test_a_refused_deletion_is_made_by_the_next_run_with_the_same_key(provider, scripts):
    provider.awaits, provider.refuses = lambda: provider.stored, True
    assert provider.run(FAILING).code == 1
    provider.refuses = False
    other_key = "post('/v1/responses', {'model': 'm', 'input': 'other'}, headers={'Authorization': 'Bearer other'})"
    limit = ["--quota", "model=8"]  # The helper then sends even a quick call.
    assert provider.run(other_key, limit).code == 0 and prompts_stored(provider) == ["other", "unused"]
    assert provider.run(LATER, limit).code == 0 and prompts_stored(provider) == ["later", "other"]
    assert not entries(scripts)


@pytest.mark.parametrize(
    "phase",
    ["answered", "streaming", pytest.param("unanswered", marks=pytest.mark.xfail(strict=True, raises=AssertionError))],
)
def test_a_resume_deletes_the_guesses_of_a_killed_local_run(provider, scripts, phase):
    """An answer that has not begun has no id yet, and no route lists answers."""
    is_killed, provider.is_held = [], phase != "answered"
    provider.awaits, source = lambda: is_killed, SCRIPT.format(stream=phase == "streaming")
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(provider.run, source, ["--run-id", "killed"])
        wait_until(lambda: len(provider.stored if phase == "unanswered" else entries(scripts)) == 2)
        own = [
            it for it in psutil.process_iter(["environ"]) if (it.info["environ"] or {}).get("PROVIDER") == provider.url
        ]
        for number, process in itertools.product((signal.SIGSTOP, signal.SIGKILL), own):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        first.result()
    is_killed.append(True)
    provider.is_held = False
    outcome = provider.run(source, ["--run-id", "killed"])
    assert outcome.code == 0 and all(f'"{name}"' in outcome.stdout for name in provider.stored), outcome.stderr
    assert prompts_stored(provider) == ["a", "b"]


@pytest.mark.parametrize(
    "says_so", [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError))]
)
def test_an_answer_that_a_cache_has_given_to_another_run_stays(provider, says_so):
    def answer(request, ask_provider=provider.answer):
        if request.command == "DELETE":
            return ask_provider(request)
        headers = {"cf-aig-cache-status": "HIT" if cache else "MISS"} if says_so else {}
        cache[:] = cache or [ask_provider(request)]
        return request.reply(cache[0], **headers)

    cache, provider.answer = [], answer
    provider.awaits = lambda: len(provider.prompts()) == 2
    assert "unused_0" in provider.run("print(ask('unused', '/v1/responses'))").stdout
    assert provider.run(FAILING).code == 1 and provider.stored == {"unused_0"}


def test_a_cluster_deletes_the_guesses_of_a_killed_runner_or_relay_and_keeps_a_killed_gateways(provider, start_cluster):
    cluster = start_cluster("--runners=1", "--gateways=1")

    def count_entries():
        with primary(load(cluster.dir)) as store:
            return store.execute("SELECT count(*) FROM lookahead.debts").fetchone()[0]

    faults = ("runner", "unanswered"), ("runner relay", "answered"), ("relay", "streaming"), ("gateway", "answered")
    for roles, phase in faults:
        provider.stored.clear()
        provider.is_held = phase != "answered"
        is_killed = []
        provider.awaits = is_killed.__len__
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(provider.run, SCRIPT.format(stream=phase == "streaming"), cluster=cluster)
            wait_until(lambda: len(provider.stored) == 2 and (phase == "unanswered" or count_entries() == 2))  # noqa: B023
            nodes, guessed = [node for node in cluster.nodes() if node["role"] in roles.split()], set(provider.stored)
            for how in signal.SIGSTOP, signal.SIGKILL:
                for node in nodes:
                    os.killpg(node["pid"], how)
            cluster.command("start", *(node["name"] for node in nodes))
            provider.is_held = False
            wait_until(lambda: roles == "gateway" or not guessed & provider.stored)  # noqa: B023
            is_killed.append(True)
            outcome = running.result()
        assert (provider.stored == guessed) == (roles == "gateway")
        assert outcome.code == 0 and all(f'"{name}"' in outcome.stdout for name in provider.stored), outcome.stderr
        assert prompts_stored(provider) == ["a", "b"]
        wait_until(lambda: not count_entries())
