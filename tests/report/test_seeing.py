"""What `show` says of a run's tokens, cost, answers and prompts, and which limit a wait is charged to."""

import asyncio
import gzip
import json
import sqlite3
from contextlib import closing

import pytest

from lookahead.calls.gate import Gate
from lookahead.core.messages import Head, Part
from lookahead.core.settings import Settings
from lookahead.dialects.reader import Reader
from lookahead.dialects.text import answer_in, body_of, prompt_in
from lookahead.quota.limit import Limit
from lookahead.report.bill import bill_of
from lookahead.report.explain import findings
from lookahead.store.base import Kind
from lookahead.store.record import Span


def span(fate="needed", **fields):
    return Span("key", "ask", "a.py:1", "model", False, 1.0, 0.0, 1.0, 0.0, fate, 0.0, False, 0.0)._replace(**fields)


@pytest.mark.quick
@pytest.mark.parametrize(
    ("usage", "split"),
    [
        ({"prompt_tokens": 100, "completion_tokens": 7, "total_tokens": 107, "cached_tokens": 60}, (40, 60, 0, 7)),
        ({"input_tokens": 100, "cached_tokens": 60, "output_tokens": 7, "reasoning_tokens": 5}, (40, 60, 0, 7)),
        ({"prompt_tokens": 100, "completion_tokens": 7, "total_tokens": 127}, (100, 0, 0, 27)),
        (
            {"input_tokens": 4, "cache_read_input_tokens": 60, "cache_creation_input_tokens": 30, "output_tokens": 7},
            (4, 60, 30, 7),
        ),
        ({"inputTokens": 4, "cacheReadInputTokens": 60, "outputTokens": 7, "totalTokens": 71}, (4, 60, 0, 7)),
        (
            {"promptTokenCount": 9, "cachedContentTokenCount": 5, "candidatesTokenCount": 7, "thoughtsTokenCount": 3},
            (4, 5, 0, 10),
        ),
        ({"prompt_tokens": 8, "total_tokens": 8}, (8, 0, 0, 0)),
        ({"total_tokens": 8}, ()),
    ],
)
def test_each_dialects_usage_is_split_alike(usage, split):
    reader, head = Reader(True), Head(200, "OK", (("content-type", "application/json"),))
    reader.read(Part("key", 0, json.dumps({"usage": usage}).encode(), True, head))
    assert reader.usage == split


@pytest.mark.quick
def test_only_what_the_table_prices_costs_money(tmp_path):
    path = tmp_path / "prices.toml"
    spans = [
        span(model="big-4.1", tokens=1, usage=(1000, 2000, 0, 100)),
        span("unused", model="big-4.1", tokens=1, usage=(1000, 0, 0, 0)),
        span("dropped", model="big-4.1", tokens=500),
        span(model="big-4.1-mini", tokens=1, usage=(10, 0, 0, 10)),
        span(model="no-cache-price", tokens=1, usage=(10, 10, 0, 10)),
        span(),
    ]
    assert [charge.cost for charge in bill_of(spans, str(path)).charges] == [None] * 3
    path.write_text('[models]\n"big-4.1" = {input = 2, cached_input = 0.5, output = 10}\nno-cache-price = {input = 1}')
    bill = bill_of(spans, str(path))
    assert bill.rows()[0] == ("big-4.1", "3", "2,000", "2,000", "0", "100", "500", "0.00600 USD")
    assert [row[-1] for row in bill.rows()[1:]] == ["", ""]
    assert bill.remarks()[0] == "It cost at least 0.00600 USD, of which 0.00200 USD went on unused guesses."
    assert "big-4.1-mini, no-cache-price" in bill.remarks()[1]


@pytest.mark.quick
@pytest.mark.parametrize(
    "table",
    ["[models", "[m]\ninput = 1", "[models.m.1]\ninput = 1", "models.m.input = '1'", "models.m.input = nan", "\xff"],
)
def test_a_faulty_table_is_named_and_prices_nothing(tmp_path, table):
    (path := tmp_path / "prices.toml").write_text(table, "latin-1")
    bill = bill_of([span(model="m", tokens=1, usage=(1, 0, 0, 0))], str(path))
    assert bill.charges[0].cost is None and bill.remarks() == [bill.fault] and str(path) in bill.fault


def events(*items):
    return "".join(f"event: any\ndata: {json.dumps(item)}\n\n" for item in items)


@pytest.mark.quick
@pytest.mark.parametrize(
    "body",
    [
        json.dumps(
            {
                "choices": [
                    {"message": {"content": "Hi", "tool_calls": [{"function": {"name": "f", "arguments": "[1]"}}]}}
                ]
            }
        ),
        json.dumps({"content": [{"type": "text", "text": "Hi"}, {"type": "tool_use", "name": "f", "input": [1]}]}),
        json.dumps(
            {"candidates": [{"content": {"parts": [{"text": "Hi"}, {"functionCall": {"name": "f", "args": [1]}}]}}]}
        ),
        events(
            {"delta": {"text": "H"}},
            {"delta": {"text": "i"}},
            {"content_block": {"name": "f", "input": {}}},
            {"delta": {"partial_json": "[1]"}},
        ),
        events(
            {"type": "response.output_text.delta", "delta": "Hi"},
            {"response": {"output": [{"content": [{"text": "Hi"}]}, {"name": "f", "arguments": "[1]"}]}},
        ),
    ],
)
def test_a_models_words_are_found_in_its_answer(body):
    packed, head = gzip.compress(body.encode()), Head(200, "OK", (("Content-Encoding", "gzip"),))
    parts = [Part("key", 0, packed[:9], False, head), Part("key", 1, packed[9:], True)]
    assert answer_in(body_of(parts)) == "Hi\n[tool f] [1]"


@pytest.mark.quick
def test_bodies_of_no_known_form_raise_nothing():
    for body in b"", b"[" * 100_000, b"\xff", b"7", b'{"messages": 0}':
        assert answer_in(body) == "" and prompt_in(body) == body.decode(errors="replace")


@pytest.mark.parametrize("options", [[], ["--sequential"], ["--quota=model=4"]])
def test_show_gives_a_local_runs_bill_answers_and_prompts(scripts, options):
    script = scripts.write(r"""
        import httpx, os, time
        from lookahead import tool

        @tool(prefetch=True, quota="model")
        def ask(path, model, prompt, **more):
            messages = [{"role": "user", "content": prompt}]
            headers = {"Authorization": "Bearer " + os.environ["AGENT_RUN"]}
            body = {"model": model, "messages": messages, **more}
            return httpx.post(os.environ["OPENAI_BASE_URL"] + path, json=body, headers=headers).text

        @tool
        def measure():
            time.sleep(0.02)
            return {"city": "Oslo", "id": os.popen("echo 7").read()}

        first = ask("/chat/completions", "small", "one \x1b[31m two")
        ask("/messages", "large", f"about {len(first) > 0}", stream=True, system="Reply as: plain words")
        measure()
    """)
    done = scripts.ahead(script, options=["--run-id=r", *options])
    assert done.code == 0, done.stderr
    (scripts.state / "prices.toml").write_text("[models.large]\ninput = 1e6\noutput = 0")
    log = scripts.calls(done)
    shown = scripts.cli("show", "--prompts", "--json", "r", run=done.run)
    assert shown.stderr == "" and len(scripts.calls(done)) == len(log)
    large, small = json.loads(shown.stdout)["models"]
    first, second = (next(it["usage"] for it in log if word in it["args"]["prompt"]) for word in ("one", "about True"))
    assert (small["model"], small["input"], small["output"]) == ("small", first["prompt"], first["completion"])
    assert small["cost"] is None and large["cost"] == large["input"] >= second["prompt"]
    asked = [call for call in json.loads(shown.stdout)["answers"] if "prompt" in call]
    assert [call["prompt"] for call in asked] == [
        "user: one \x1b[31m two",
        "system: Reply as: plain words\nuser: about True",
    ]
    assert asked[1]["answer"] == "plain words"
    printed = scripts.cli("show", "--prompts", "r", run=done.run).stdout
    assert (
        r"  > user: one \x1b[31m two" in printed and "\n    plain words\n" in printed and "It cost at least" in printed
    )
    assert "measure()" in printed and r"7\n" in printed
    assert "plain words" not in scripts.cli("show", "r").stdout


class Caller:
    def admit(self, waited, behind_guess):
        pass


@pytest.mark.quick
@pytest.mark.parametrize(("limit", "is_rate"), [(Limit(8, requests=1), True), (Limit(1, requests=60), False)])
async def test_a_gate_times_the_waits_for_a_rate_and_not_those_for_a_slot(limit, is_rate):
    gate = Gate(limit, lambda: True)
    for run in "ab":
        gate.quota.need(Caller(), run, gate.now())
    gate.stir()
    await asyncio.sleep(0)
    await asyncio.sleep(0.02)
    assert gate.demand().waiting == 1 and (gate.rate_seconds() > 0) == is_rate


@pytest.mark.quick
@pytest.mark.parametrize(
    ("slots", "rates", "rate_wait", "limit", "option"),
    [
        (None, (60, None), 0.0, "the rate of 60 requests a minute", "model=Nrpm,"),
        (8, (None, 9000), 30.0, "the rate of 9,000 tokens a minute", "model=Ntpm,"),
        (8, (60, None), 1.0, "a slot", "model=N,"),
    ],
)
def test_a_wait_names_the_limit_that_caused_it(slots, rates, rate_wait, limit, option):
    settings = Settings("r", quotas={"model": slots} if slots else {}, rates={"model": rates})
    found = findings([span(waited=30.0, rate_wait=rate_wait, was_held_back=True)], {}, settings, queued=5.0)
    assert [finding.kind for finding in found] == ["quota", "quota", "queue"]
    assert all(f"for {limit} under the quota model" in finding.what for finding in found[:2])
    assert all(f"--quota {option} if" in finding.remedy for finding in found)


@pytest.mark.processes
@pytest.mark.parametrize("garbage", [b"\x02junk", b"\x01\xc1"])
def test_a_row_that_cannot_be_read_is_an_error_that_names_its_run(scripts, garbage):
    script = scripts.write("import lookahead\nlookahead.tool(lambda: 1)()")
    assert scripts.ahead(script, options=["--run-id", "spoilt"]).code == 0
    assert scripts.cli("show", "spoilt").code == 0
    with closing(sqlite3.connect(scripts.state / "runs/spoilt/record.db")) as db, db:
        db.execute("INSERT INTO rows VALUES (?, '1', 99, ?)", (Kind.TIMELINE, garbage))
    for command in "show", "explain":
        done = scripts.cli(command, "spoilt")
        assert done.code == 2 and "Traceback" not in done.stderr
        assert done.stderr.startswith("lookahead: the record of run spoilt cannot be read: a row ")
