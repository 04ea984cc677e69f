"""A published model, or one at a host in `fixed_models`, waits only for what names its host or carries its key."""

import json
import os

import pytest
from support.mock_provider import MockProvider
from support.waiting import wait_until

from lookahead import Client
from lookahead.core import config
from lookahead.core.callers import Caller
from lookahead.core.errors import UsageError
from lookahead.core.identity import FIXED, is_lookup, models_at
from lookahead.core.job import Job
from lookahead.core.messages import Head, Part, Request
from lookahead.gateway.front.api import Operations
from lookahead.report.live import Live
from lookahead.script.options import settings_for
from lookahead.script.ordering.exposure import Keys
from lookahead.store.queue import essence
from lookahead.store.record import Span
from lookahead.transport import digests, follow_ups
from lookahead.transport.routes import Routes, models_changed_by

KEY = "sk-0123456789abcdef"
OPENAI, GOOGLE = "https://api.openai.com/v1", "https://generativelanguage.googleapis.com/v1beta"
ASK = f"""
KEY = {KEY!r}
def ask(prompt):
    return post("/v1/chat/completions", {{"model": "m", "input": prompt}}, headers={{"Authorization": "Bearer " + KEY}})
"""


def prompt(url, model="gpt-4o", **fields):
    return Request("POST", url, (), json.dumps({"model": model, "input": "Hi", **fields}, separators=",:").encode())


@pytest.fixture
def provider(scripts):
    with MockProvider(scripts) as server:
        yield server


@pytest.fixture
def other(scripts):
    with MockProvider(scripts) as server:
        yield server


@pytest.mark.quick
@pytest.mark.parametrize(
    ("url", "model", "is_fixed"),
    [
        (f"{OPENAI}/chat/completions", "gpt-4o", True),
        ("https://api.anthropic.com:443/v1/messages", "claude-sonnet-4-5", True),
        (f"{GOOGLE}/models/gemini-2.5-pro:generateContent", None, True),
        (f"{OPENAI}/chat/completions", "ft:gpt-4o:acme::1", False),
        (f"{GOOGLE}/tunedModels/mine:generateContent", None, False),
        ("http://api.openai.com/v1/chat/completions", "gpt-4o", False),
        ("https://api.openai.com.example.com/v1/chat/completions", "gpt-4o", False),
        ("https://other.example.com/v1/chat/completions", "gpt-4o", False),
        ("https://LLM.example.com:8443/v1/chat/completions", "any", True),
        ("http://localhost:4000/v1/chat/completions", "any", True),
        ("http://localhost:4001/v1/chat/completions", "any", False),
    ],
)
def test_which_models_are_fixed(url, model, is_fixed):
    routes = Routes(["models", "fixed llm.example.com", "fixed localhost:4000"])
    assert (FIXED in routes.unmarked_reads(prompt(url, model), "model", None)) == is_fixed


@pytest.mark.quick
def test_a_published_models_key_is_known_from_its_variable(monkeypatch):
    monkeypatch.setenv("OPENAI_API_KEY", KEY)
    keys, server = Keys(), {models_at(OPENAI)}
    assert keys.in_command(["curl", "api.openai.com/v1/keys"], "", None, None) == server
    assert keys.in_command(["revoke", "$OPENAI_API_KEY"], "", None, None) == server
    assert keys.in_command(["git", "push"], "", None, dict(os.environ)) == set()


@pytest.mark.quick
def test_the_agents_sdks_cache_key_is_in_what_a_replay_compares_and_not_in_a_results_key():
    one, two, own, other = (
        prompt(f"{OPENAI}/responses", prompt_cache_key=key, top_p=1)
        for key in ("agents-sdk:run:1", "agents-sdk:run:2", "1", "2")
    )
    assert digests.digest_of(one) == digests.digest_of(two) and digests.digest_of(own) != digests.digest_of(other)
    assert digests.digest_of(one) != digests.digest_of(one._replace(body=one.body.replace(b'p":1', b'p":0')))
    assert digests.replay_digest_of(one) == "0c07e62ba19ae2d4f55c6822b5e45315"  # As earlier releases stored it.


@pytest.mark.quick
def test_a_follow_up_to_the_runs_own_answer_is_a_model_call(monkeypatch):
    monkeypatch.setattr(follow_ups, "_parents", set())
    follow_ups.note([Part("key", 0, b'{"id": "resp_1"}', True, Head(200, "OK", ()))])
    routes, url = Routes(["models"]), "http://localhost/v1/responses"
    reads = [routes.unmarked_reads(prompt(url, previous_response_id=f"resp_{n}"), "model", None) for n in (1, 2)]
    assert list(map(is_lookup, reads)) == [False, True]
    assert not models_changed_by(Request("DELETE", f"{url}/resp_1", (), b""))


SIDE_EFFECTS = {
    "a header": "post('/revoke', {}, url=OTHER, headers={'X-Key': KEY})",
    "a body": "post('/revoke', {'key': KEY}, url=OTHER)",
    "an argument": "subprocess.run([*REVOKE, KEY])",
    "the host": "subprocess.run([*REVOKE, 'at ' + URL[7:] + ' now'])",
    "input": "subprocess.run(REVOKE, input=KEY, text=True)",
    "a variable of its own": "subprocess.run(REVOKE, env={**os.environ, 'WHICH': KEY})",
    "a variable in its script": "os.environ['MY_KEY'] = KEY; subprocess.run(['sh', SCRIPT])",
}
INHERITED = pytest.mark.xfail(raises=AssertionError, strict=True, reason="every command inherits the key")


@pytest.mark.parametrize(
    "effect", [*SIDE_EFFECTS, pytest.param("os.environ['MY_KEY'] = KEY; subprocess.run(REVOKE)", marks=INHERITED)]
)
def test_a_fixed_model_waits_for_a_side_effect_that_carries_its_key(provider, other, tmp_path, effect):
    revoked, script = tmp_path / "revoked", tmp_path / "revoke.sh"
    script.write_text(f"echo $MY_KEY > {revoked}")
    other.answer = lambda request: revoked.touch() or {}
    provider.answer = lambda request: {"text": "refused" if revoked.exists() and not request.is_early else "answered"}
    provider.awaits = provider.prompts
    source = f"""
import subprocess
OTHER, SCRIPT, REVOKE = {other.url!r}, {str(script)!r}, ["sh", "-c", "touch {revoked}"]
ask("first")
{SIDE_EFFECTS.get(effect, effect)}
print(text(ask("after")))
"""
    outcome = provider.run(ASK + source, ["--prefetch", "fixed 127.0.0.1"])
    assert outcome.stdout == "refused\n", outcome.stderr


def loop_with_webhook(other, is_chain=False, start="pass"):
    return f"""
        import requests
        last = ""
        {start}
        for number in range(6):
            last = ask(f"q{{number}}"{" + last" * is_chain})
            requests.post("{other.url}/hook", json={{"answer": last}})
    """


def expect_overlap(provider):
    provider.answer = lambda request: (request.prompt != "q0" or wait_until(lambda: "q5" in provider.prompts())) and {}


def test_a_host_is_declared_in_lookahead_toml(provider, other, scripts):
    expect_overlap(provider)
    scripts.write(f'fixed_models = ["{provider.url[7:]}"]', "lookahead.toml")
    assert provider.run(loop_with_webhook(other)).code == 0


@pytest.mark.parametrize("is_chain", [False, True])
def test_the_run_notes_what_the_declaration_would_have_spared(provider, other, scripts, monkeypatch, is_chain):
    with MockProvider(scripts) as last:
        provider.answer = lambda request: {"text": f"a long answer to {request.prompt[:2]}"}
        provider.awaits = lambda: last.log
        end = f"        tool(prefetch=True, quota='model', reads=())(post)('/generate', {{}}, url={last.url!r})"
        outcome = provider.run(loop_with_webhook(other, is_chain, "last = ask('first')").rstrip(" ") + end)
    assert outcome.code == 0, outcome.stderr
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    assert list(Client().list(1)[0].ending.notes["unfixed"]) == [provider.url[7:]] * (not is_chain)


@pytest.mark.quick
@pytest.mark.parametrize(("lost", "is_said"), [(1.0, False), (100.0, True)])
def test_the_summary_and_explain_give_the_line(monkeypatch, lost, is_said):
    from lookahead.report import live as module
    from lookahead.report.explain import findings

    notes, line = {"unfixed": {"llm.example.com": lost}}, 'fixed_models = ["llm.example.com"]'
    span, said = Span("k", "POST models", "s.py:1", "model", False, 1, 1, 2, 1, "needed", 0, False, 0), []
    monkeypatch.setattr(module, "time", type("Clock", (), {"time": lambda: 201.0}))
    (live := Live("run", 2, began=1.0)).add(span)
    live._say = said.append
    live.finish(notes=notes)
    assert (line in said[-1]) == is_said
    assert any(line in found.remedy for found in findings([span], notes, times=(1.0, 201.0))) == is_said


@pytest.mark.quick
@pytest.mark.parametrize("host", ["https://llm.example.com", "llm.example.com/v1", "*.example.com", ""])
def test_anything_but_a_host_is_refused(tmp_path, host):
    (tmp_path / "lookahead.toml").write_text(f'fixed_models = ["{host}"]')
    with pytest.raises(UsageError, match=r"lookahead\.toml: fixed_models takes hosts"):
        settings_for(str(tmp_path / "script.py"))


@pytest.mark.quick
async def test_a_gateway_adds_the_hosts_of_the_cluster_and_of_the_runs_team():
    nodes = {"gateway1": {"role": "gateway", "api_port": 1, "channel_port": 2}}
    document = {"version": 1, "secret": "s" * 20, "postgres": "", "nodes": nodes, "fixed_models": ["all.test"]}
    loaded = config.parse(document | {"teams": {"search": {"fixed_models": ["search.test"]}}}, "cluster.toml")
    operations, job = Operations(None, loaded, Caller("operator")), Job("0" * 64, "s.py", routes=("models",))
    jobs = [await operations._admit(name, job) for name in ("run", "team:search/run", "team:ads/run")]
    assert [one.routes[1:] for one in jobs] == [
        ("fixed all.test",),
        ("fixed all.test", "fixed search.test"),
        ("fixed all.test",),
    ]
    assert essence(jobs[0]) == essence(job)  # So a submit can be repeated after the setting has changed.
