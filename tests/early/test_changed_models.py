"""A model call never overtakes a change that the script makes to its server, or waits for there."""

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


@pytest.mark.parametrize(
    "write",
    [
        "post('/hook', {}, url=OTHER)",
        "tool(writes='outbox')(post)('/notify', {})",
        "open('notes', 'w').close()",
        "os.system('true')",
        "ask('with a hosted tool', web_search_options={})",
    ],
)
def test_other_writes_hold_no_model_call_back(provider, scripts, write):
    provider.awaits = lambda: "after" in provider.prompts()
    with MockProvider(scripts) as other:
        outcome = provider.run(f"OTHER = {other.url!r}\nask('first')\n{write}\nask('after')")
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
