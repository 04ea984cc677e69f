import json
import os
import signal
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from random import Random
from urllib.parse import urlsplit

import anthropic
import httpx
import openai
import psutil
import pytest
from support.scripts import overlap
from support.waiting import wait_until

from lookahead.core.errors import UsageError
from lookahead.sim.client import SimClient
from lookahead.sim.limits import Window
from lookahead.sim.text import expand

CHAT = "/v1/chat/completions"


def question(prompt="Why?", reply="<words 12>", **more):
    return {
        "messages": [{"role": "system", "content": f"Reply as: {reply}"}, {"role": "user", "content": prompt}],
        **more,
    }


def post(sim, path, body, run="run"):
    return httpx.post(
        sim.url + path, json=body, headers={"Authorization": f"Bearer {run}"}, trust_env=False, timeout=60
    )


def ask(sim, *arguments, **more):
    return post(sim, CHAT, question(*arguments, **more)).json()["choices"][0]["message"]["content"]


def hang_up(sim, path, body):
    data, address = json.dumps(body).encode(), urlsplit(sim.url)
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(
            b"POST %b HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%b" % (path.encode(), len(data), data)
        )
        sim.wait_for(len)
    return sim.wait_for(lambda log: "end" in log[0])[0]


@pytest.mark.quick
def test_template_fields():
    text = expand(
        '{"n": <int 3 3>, "l": <list 2 2>, "p": "<pick a=1 b=0>", "w": "<words 2>", "b": "<bytes 7>"}', Random(1)
    )
    value = json.loads(text)
    assert (value["n"], len(value["l"]), value["p"], len(value["w"].split()), len(value["b"])) == (3, 2, "a", 2, 7)
    assert expand("<lines 3 3> <other 1>", Random(1)).count("\n") == 2


@pytest.mark.parametrize(("output", "cold", "warm"), [("auto", 1, 2), ("seeded", 1, 1), ("random", 2, 2)])
def test_distinct_answers_to_one_question(start_sim, output, cold, warm):
    sim = start_sim(output=output, latency={"ask": 0})
    assert [len({ask(sim, temperature=heat) for _ in range(2)}) for heat in (0, 1)] == [cold, warm]


def test_rules_shape_answers_to_other_prompts(start_sim):
    answer = post(start_sim(rules={"^Grade": "A"}), CHAT, {"messages": [{"role": "user", "content": "Grade it"}]})
    assert answer.json()["choices"][0]["message"]["content"] == "A"


def test_openai_sdk_whole_and_streamed(sim):
    client = openai.OpenAI(base_url=f"{sim.url}/v1", api_key="openai-sdk")
    whole = client.chat.completions.create(model="m", **question())
    chunks = list(
        client.chat.completions.create(model="m", **question(), stream=True, stream_options={"include_usage": True})
    )
    texts = [chunk.choices[0].delta.content for chunk in chunks if chunk.choices and chunk.choices[0].delta.content]
    assert len(texts) == 8 and "".join(texts) == whole.choices[0].message.content
    assert chunks[-1].usage == whole.usage and whole.usage.completion_tokens == 12


def test_responses_are_stored_followed_up_and_deleted(sim):
    responses = openai.OpenAI(base_url=f"{sim.url}/v1", api_key="responses", max_retries=0).responses
    first = responses.create(model="sim", instructions="Reply as: <words 3>", input="Begin.")
    *events, last = responses.create(model="sim", input="Go on.", previous_response_id=first.id, stream=True)
    assert "".join(event.delta for event in events[1:]) == last.response.output_text
    assert sim.log("responses")[1]["args"]["prompt"] == f"Begin.\n{first.output_text}\nGo on."
    responses.delete(first.id)
    for gone in first, responses.create(model="sim", input="Forget this.", store=False):
        with pytest.raises(openai.NotFoundError):
            responses.create(model="sim", input="Go on.", previous_response_id=gone.id)


def test_anthropic_sdk_whole_and_streamed(sim):
    client = anthropic.Anthropic(base_url=sim.url, api_key="anthropic-sdk")
    asked = {"model": "m", "max_tokens": 99, "system": "Reply as: <words 9>"}
    asked["messages"] = [{"role": "user", "content": [{"type": "text", "text": "Why?"}]}]
    whole = client.messages.create(**asked)
    with client.messages.stream(**asked) as stream:
        assert len(list(stream.text_stream)) == 8
        assert stream.get_final_text() == whole.content[0].text
    assert [entry["args"]["prompt"] for entry in sim.log("anthropic-sdk")] == ["Why?", "Why?"]


def test_a_stream_begins_before_its_call_ends(start_sim):
    sim = start_sim(latency={"ask": 5})
    with httpx.stream("POST", sim.url + CHAT, json=question(stream=True), trust_env=False) as response:
        lines = response.iter_lines()
        assert next(lines).startswith("data: ")
        assert sim.log()[0]["status"] == "running"
    assert sim.wait_for(lambda log: "end" in log[0])[0]["status"] == "cancelled"


def test_calls_over_the_quota_are_refused(start_sim):
    sim = start_sim(quota=2)
    sim.script(["hold", "hold"])
    with ThreadPoolExecutor() as pool:
        held = [pool.submit(post, sim, CHAT, question()) for _ in range(2)]
        sim.wait_for(lambda log: len(log) == 2)
        assert post(sim, CHAT, question()).status_code == 429
        sim.release()
        assert [call.result().status_code for call in held] == [200, 200]
    assert {"peak": 2, "refused": 1, "in_flight": 0}.items() <= sim.stats().items()
    assert overlap(sim.log()) == 2


@pytest.mark.parametrize("limit", [{"requests_per_minute": 2}, {"tokens_per_minute": 30}])
def test_rates_are_limited(start_sim, limit):
    sim = start_sim(latency={"ask": 0}, **limit)
    answers = [post(sim, CHAT, question()) for _ in range(3)]
    assert [answer.status_code for answer in answers] == [200, 200, 429]
    assert 0 < int(answers[-1].headers["retry-after"]) <= 60


@pytest.mark.quick
def test_a_window_frees_what_was_spent_a_minute_ago():
    window = Window(10, 60)
    window.spend(6, now=0)
    window.spend(4, now=10)
    assert [window.wait(1, 20), window.wait(7, 20), window.wait(6, 60), window.wait(11, 99)] == [40, 50, 0, 60]


@pytest.mark.parametrize(
    ("mode", "status", "least"), [("at-once", "cancelled", 0), ("late", "cancelled", 0.5), ("never", "done", 0.5)]
)
def test_hanging_up(start_sim, mode, status, least):
    sim = start_sim(hang_up=mode, late_seconds=0.51, latency={"ask": 3})
    entry = hang_up(sim, CHAT, question())
    assert entry["status"] == status and entry["end"] - entry["hung_up"] >= least
    assert sim.stats()["in_flight"] == 0


def test_hanging_up_never_undoes_a_side_effect(start_sim):
    sim = start_sim(latency={"write_file": 1})
    assert hang_up(sim, "/tools/write_file", {"path": "a", "text": "kept"})["status"] == "done"
    assert httpx.post(sim.url + "/tools/read_file", json={"path": "a"}, trust_env=False).json() == "kept"


def test_scripted_steps(start_sim):
    sim = start_sim()
    sim.script([500, {"status": 429, "headers": {"x-left": "0"}}, 200], match="flaky")
    answers = [post(sim, CHAT, question(prompt)) for prompt in ("flaky", "other", "flaky", "flaky", "flaky")]
    assert [answer.status_code for answer in answers] == [500, 200, 429, 200, 200]
    assert answers[2].headers["x-left"] == "0"


@pytest.mark.parametrize(("fault", "status"), [("drop", "dropped"), ("drop-after", "done"), ("cut", "done")])
@pytest.mark.parametrize("stream", [False, True])
def test_broken_connections(sim, fault, status, stream):
    sim.script([fault], run=(run := f"{fault}-{stream}"))
    with pytest.raises(httpx.TransportError):
        post(sim, CHAT, question(stream=stream), run)
    assert [entry["status"] for entry in sim.log(run, forget=True)] == [status]
    assert sim.log(run) == []


def test_random_failures_spare_side_effects(start_sim):
    sim = start_sim(failure_rate=1)
    assert [post(sim, f"/tools/{tool}", {"k": 1}).status_code for tool in ("search", "notify")] == [503, 200]
    with pytest.raises(httpx.TransportError):
        ask(start_sim(drop_rate=1))


def test_only_streams_are_cut_at_random(start_sim):
    sim = start_sim(cut_rate=1)
    assert post(sim, CHAT, question(stream=False), "cuts").status_code == 200
    with pytest.raises(httpx.TransportError):
        post(sim, CHAT, question(stream=True), "cuts")
    assert [entry["status"] for entry in sim.log("cuts")] == ["done", "dropped"]


def test_big_results(sim):
    assert len(ask(sim, reply="<bytes 5000000>")) == 5_000_000


def test_a_prefix_is_cached_once_its_first_answer_has_begun(start_sim):
    sim = start_sim(prefix_cache=True, latency={"ask": 0})
    prefix = " ".join(map(str, range(1300)))

    def cached(prompt):
        return post(sim, CHAT, question(prompt)).json()["usage"]["prompt_tokens_details"]["cached_tokens"]

    sim.script([{"seconds": 600}])
    with pytest.raises(httpx.ReadTimeout):
        httpx.post(sim.url + CHAT, json=question(prefix), headers={"x-api-key": "run"}, trust_env=False, timeout=0.5)
    assert [cached(f"{prefix} a"), cached(f"{prefix} b"), cached(f"c {prefix}")] == [0, 1280, 0]


def test_a_stalled_stream_begins_and_then_waits_to_be_released(start_sim):
    sim = start_sim(latency={"ask": 0})
    sim.script(["stall"])
    with httpx.stream("POST", sim.url + CHAT, json=question() | {"stream": True}, trust_env=False) as response:
        pieces = response.iter_bytes()
        assert next(pieces) and sim.log()[0]["status"] == "running"
        sim.release()
        assert b"[DONE]" in b"".join(pieces)


@pytest.mark.parametrize("body", [{}, [], question(reply="<int 1>"), {"messages": [3]}])
def test_malformed_requests(sim, body):
    assert post(sim, CHAT, body).status_code == 400


def test_wrong_settings_are_named(start_sim):
    with pytest.raises(UsageError, match="failure_rate"):
        start_sim(failure_rate=2)


def test_the_command_serves_several_ports_and_logs_to_a_file(scripts, tmp_path):
    process = scripts.start("sim", "--port=0", "--processes=2", "--latency=ask=0", f"--log-file={tmp_path / 'log'}")
    sims = [SimClient(process.stdout.readline().strip()) for _ in range(2)]
    assert ask(sims[0]) == ask(sims[1])
    assert [json.loads(line)["status"] for line in (tmp_path / "log").read_text().splitlines()] == ["done", "done"]
    children = psutil.Process(process.pid).children()
    os.kill(process.pid, signal.SIGKILL)
    wait_until(lambda: not any(child.is_running() and child.status() != psutil.STATUS_ZOMBIE for child in children))


def test_a_taken_port_gives_one_line(scripts, sim):
    outcome = scripts.cli("sim", "--port", urlsplit(sim.url).port)
    assert outcome.code == 2 and outcome.stderr.count("\n") == 1 and "choose another --port" in outcome.stderr


def test_a_limit_shrinks_and_a_call_that_comes_back_too_soon_is_counted(start_sim):
    sim = start_sim(quota=5, shrink=(0, 1), refuse_with=529, retry_after=60)
    sim.script(["hold"])
    with ThreadPoolExecutor() as pool:
        held = pool.submit(ask, sim)
        sim.wait_for(len)
        refusals = [post(sim, CHAT, question("More?")) for _ in range(2)]
        assert [(each.status_code, each.headers["retry-after"]) for each in refusals] == [(529, "60")] * 2
        assert sim.limit(quota=2)["quota"] == 1 and ask(sim, "Another?")
        sim.release()
        held.result()
    assert sim.stats()["too_soon"] == 1
    with pytest.raises(UsageError, match="cannot be changed"):
        sim.limit(scale=2)


def test_headers_say_what_is_left_and_the_bill_leaves_out_refusals(start_sim):
    sim = start_sim(requests_per_minute=2, rate_headers=True)
    replies = [post(sim, CHAT, question("One two three")) for _ in range(3)]
    assert [each.headers["x-ratelimit-remaining-requests"] for each in replies] == ["1", "0", "0"]
    assert [each.status_code for each in replies] == [200, 200, 429]
    assert sim.bill("run") == sim.stats()["billed"] == 2 * (3 + 12)


def test_a_realistic_stream_comes_token_by_token_over_tls(start_sim):
    sim = start_sim({"ask": 5.0}, scale=0.01, tls=True, tokens_per_second=50)
    tls = sim.stats()["tls"]
    secure = openai.DefaultHttpxClient(verify=ssl.create_default_context(cadata=tls["certificate"]))
    with openai.OpenAI(base_url=f"https://localhost:{tls['port']}/v1", api_key="run", http_client=secure) as client:
        messages = [*question()["messages"], {"role": "user", "content": "Background: " + "x" * 8000}]
        chunks = list(client.chat.completions.create(model="m", messages=messages, stream=True))
    assert "".join(chunk.choices[0].delta.content or "" for chunk in chunks) == ask(sim)
    assert len(chunks) == 200 + 12 + 2 and sim.log()[0]["usage"]["prompt"] == 2004
