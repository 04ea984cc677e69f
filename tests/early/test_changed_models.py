"""A model call never overtakes a change that the script makes to its model, or waits for."""

import pytest
from support.mock_provider import MockProvider
from support.waiting import wait_until

from lookahead.agent.eras import Eras
from lookahead.core.identity import Ledger, models_at
from lookahead.core.messages import Request
from lookahead.dialects import looked_up

LOADS = {
    "an unmarked request": "post('/load', {'weights': step})",
    "a tool with no writes": "tool(post)('/load', {'weights': step})",
    "another name for the host": "post('/load', {'weights': step}, url=URL.replace('127.0.0.1', 'localhost'))",
    "a thread": "job = threading.Thread(target=post, args=('/load', {'weights': step})); job.start(); job.join()",
    "http.client": "own = HTTPConnection(URL[7:]); own.request('POST', '/load', json.dumps({'weights': step}))"
    "; own.getresponse().read(); own.close()",
    "a command": "__import__('subprocess').run(['curl', '--noproxy', '*', '-so/dev/null', URL + '/load', '-d', "
    "json.dumps({'weights': step})])",
    "a request that the shadow cannot build": "post('/load', {'weights': step, 'after': answers})",
}
ELSEWHERE = {
    "os.system": "os.system('touch ' + WEIGHTS)",
    "subprocess": "subprocess.run(['touch', WEIGHTS])",
    "a tool that writes a file": "tool(lambda: open(WEIGHTS, 'w').close())()",
    "another server": "post('/deploy', {}, url=OTHER)",
    "a socket": "own = http.client.HTTPConnection(OTHER[7:]); own.request('POST', '/deploy'); own.getresponse().read()",
    "a poll of another server": "look = tool(prefetch=True)(post); look('/job', url=OTHER), time.sleep(0.01)"
    ", look('/job', url=OTHER)",
}
UNNAMED_FILE = pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing shows that the server reads it")
ASKS = {"route": "ask", "tool": "tool(prefetch=True, quota='model')(lambda text: post('/generate', {'input': text}))"}


@pytest.fixture
def provider(scripts):
    with MockProvider(scripts) as server:
        yield server


def serve_weights(provider):
    """The first prompt of each step is held until the step's last has come, so the calls of a step must overlap."""

    def answer(request):
        provider.weights = weights = request.fields.get("weights", provider.weights)
        if request.prompt == "q0" and weights == "a":
            wait_until(lambda: provider.asked.count(("q2", "a")))
        provider.asked.append((request.prompt, weights))
        return {"text": weights}

    provider.answer, provider.weights, provider.asked = answer, "base", []


@pytest.mark.parametrize("asks", ASKS)
@pytest.mark.parametrize("load", LOADS)
def test_answers_come_from_the_weights_that_were_loaded(provider, load, asks):
    serve_weights(provider)
    outcome = provider.run(f"""
        from http.client import HTTPConnection
        model, answers = {ASKS[asks]}, []
        for step in "abc":
            {LOADS[load]}
            for number in range(3):
                answers.append(text(model(f"q{{number}}")))
        print(*answers)
    """)
    assert outcome.stdout == "a a a b b b c c c\n", outcome.stderr


def test_a_model_that_is_being_pulled_is_not_asked(provider):
    provider.answer = lambda request: {"text": sum(one.path == "/api/pull" for one in provider.log)}
    provider.awaits = lambda: "before" in provider.prompts()
    outcome = provider.run("ask('first'), ask('before'), post('/api/pull', {'model': 'm'}), print(text(ask('after')))")
    assert outcome.stdout == "1\n" and provider.prompts() == ["before", "after"]


def test_a_model_call_waits_for_a_poll_of_its_server(provider):
    polls = lambda: sum(request.path == "/version" for request in provider.log)  # noqa: E731
    provider.answer = lambda request: {"text": "new" if polls() > 3 else "old"}
    provider.awaits = polls
    outcome = provider.run("""
        ask("first")
        while text(tool(prefetch=True)(post)("/version")) != "new":
            time.sleep(0.01)
        print(text(ask("after")))
    """)
    assert outcome.stdout == "new\n", outcome.stderr


@pytest.mark.parametrize("change", ELSEWHERE)
def test_a_model_call_waits_for_any_side_effect_that_names_no_resource(provider, scripts, tmp_path, change):
    weights = tmp_path / "weights.bin"
    provider.answer = lambda request: {"text": "new" if weights.exists() else "old"}
    with MockProvider(scripts) as other, MockProvider(scripts) as fixed:
        other.answer = lambda request: {"text": len(other.log) > (request.path == "/job") and not weights.touch()}
        provider.awaits = lambda: fixed.log
        outcome = provider.run(f"""
            import http.client, subprocess
            OTHER, WEIGHTS = {other.url!r}, {str(weights)!r}
            ask("first")
            {ELSEWHERE[change]}
            print(text(ask("after")))
            tool(prefetch=True, quota="model", reads=())(post)("/generate", {{}}, url={fixed.url!r})
        """)
    assert outcome.stdout == "new\n", outcome.stderr
    assert provider.prompts() == ["after"] or change == "a socket"  # A shadow does not foresee that one.


def test_model_calls_run_in_order_beside_a_command_and_overlap_once_it_has_ended(provider, scripts, tmp_path):
    weights, go = tmp_path / "weights", tmp_path / "go"

    def answer(request):
        if request.prompt == "then":
            wait_until(lambda: "last" in provider.prompts())
        return {"text": "new" if weights.exists() else "old"}

    with MockProvider(scripts) as fixed:
        provider.answer, provider.awaits = answer, lambda: fixed.log
        outcome = provider.run(f"""
            import subprocess
            trainer = subprocess.Popen("until [ -e {go} ]; do sleep 0.01; done; touch {weights}", shell=True)
            ask("first"), open("{go}", "w").close()
            trainer.wait()
            print(text(ask("after")))
            tool(prefetch=True, quota="model", reads=())(post)("/generate", {{}}, url={fixed.url!r})
            ask("then"), ask("last")
        """)
    assert outcome.stdout == "new\n" and sorted(provider.prompts()) == ["after", "last", "then"], outcome.stderr


@pytest.mark.parametrize("prompt", ["f'file://{path}'", pytest.param("'which'", marks=UNNAMED_FILE)])
def test_a_prompt_to_this_machine_waits_for_a_file_that_its_model_reads(provider, tmp_path, prompt):
    weights, seen = tmp_path / "adapter.bin", []
    provider.answer, provider.awaits = lambda request: seen.append(weights.exists()) or {"text": seen[-1]}, lambda: seen
    outcome = provider.run(f"path = '{weights}'\nask('first'), open(path, 'w').close(), print(text(ask({prompt})))")
    assert outcome.stdout == "True\n", outcome.stderr


@pytest.mark.parametrize(
    ("write", "mark"),
    [
        ("post('/hook', {}, url=OTHER)", "models reads="),
        ("os.system('true')", "models reads="),
        ("post('/item', url=OTHER)", "GET */item peek"),
        ("tool(writes='outbox')(post)('/notify', {})", "models"),
        ("tool(writes='workspace')(os.system)('true')", "models"),
        ("open('notes', 'w').close()", "models"),
        ("ask('with a hosted tool', web_search_options={})", "models"),
    ],
)
def test_other_writes_hold_no_model_call_back(provider, scripts, write, mark):
    provider.awaits = lambda: "after" in provider.prompts()
    with MockProvider(scripts) as other:
        outcome = provider.run(f"OTHER = {other.url!r}\nask('first')\n{write}\nask('after')", ["--prefetch", mark])
    assert outcome.code == 0 and [one.is_early for one in provider.log if one.prompt == "after"] == [True]


def test_a_prompt_that_names_a_file_waits_for_its_deletion(provider):
    is_deleted = lambda: any(request.command == "DELETE" for request in provider.log)  # noqa: E731
    provider.answer, provider.awaits = lambda request: {"text": "gone" if is_deleted() else "there"}, provider.prompts
    outcome = provider.run("""
        ask("first")
        tool(writes="uploads")(post)("/v1/files/file-1", method="DELETE")
        print(text(ask([{"type": "file", "file": {"file_id": "file-1"}}])))
    """)
    assert outcome.stdout == "gone\n", outcome.stderr


@pytest.mark.parametrize(
    ("path", "field", "held"),
    [
        ("/v1/responses", '"previous_response_id": "r1"', "/v1/responses/r1"),
        ("/v1/responses", '"input": [{"type": "item_reference", "id": "i"}]', "/v1/responses"),
        ("/v1/messages", '"messages": [{"source": {"type": "file", "file_id": "f1"}}]', "/v1/files/f1"),
        ("/v1beta/models/m:generateContent", '"cachedContent": "cachedContents/c"', "/v1beta/cachedContents/c"),
    ],
)
def test_a_prompt_looks_up_the_state_that_it_names(path, field, held):
    request = Request("POST", "https://api.test" + path, (), b'{"model": "m", %s}' % field.encode())
    assert looked_up(request, "model") == (request.url, "https://api.test" + held)


def test_a_shadow_that_has_miscounted_the_eras_starts_no_call():
    def keys(prompts):
        ledger, made = Ledger(), {}
        for prompt in prompts:
            if prompt == "write":
                ledger.touch(0, server, "")
            else:
                made[prompt] = ledger.next_key(prompt, (server,))
        return made

    server, eras = models_at("http://model.test/v1"), Eras({})
    real, astray = keys(["write", "a", "b", "write", "c", "d"]), keys(["write", "x", "write", "a", "b"])
    assert not eras.is_current(real["b"])
    eras.reach(real["a"])
    assert eras.is_current(real["b"]) and not eras.is_current(real["d"])
    eras.reach(real["c"])
    assert eras.is_current(real["d"]) and not eras.is_current(real["b"]) and not eras.is_current(astray["b"])
