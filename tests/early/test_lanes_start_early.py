"""Lanes that begin during the script's first call, on answers that are made up."""

import hashlib
import json
import textwrap
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lookahead.agent.lanes.starter import LEAST_WAIT

PRELUDE = """
import json, os, re, urllib.request

def ask(prompt, **fields):
    body = json.dumps({"model": "m", "messages": [{"role": "user", "content": prompt}], **fields}).encode()
    reply = json.load(urllib.request.urlopen(os.environ["MODEL"] + "/v1/chat/completions", body))
    return reply["choices"][0]["message"]["content"]

def items(count=12):
    yield from (f"item {n}" for n in range(count))
"""


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        model, body = self.server, json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        prompt = body["messages"][0]["content"]
        with model.change:
            model.log.append(prompt)
            model.change.notify_all()
            if awaited := model.holds.get(prompt):
                model.overlapped = model.change.wait_for(lambda: all(map(model.has_seen, awaited.split(","))), 90)
        time.sleep(model.seconds)
        text = hashlib.sha256(prompt.encode()).hexdigest()[:12]
        text = json.dumps({"name": text}) if "response_format" in body else text
        answer = json.dumps({"choices": [{"message": {"content": text}}]}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, *args):
        pass


class Model(ThreadingHTTPServer):
    request_queue_size = 128

    def has_seen(self, start):
        return any(prompt.startswith(start) for prompt in self.log)

    def handle_error(self, *args):
        """A guess has been hung up on."""


def compare(scripts, library, holds, script="import loops\nprint(loops.main())", seconds=0.0):
    """Assert that the output is Python's, and return the prompts that were sent besides.

    The answer to each prompt in `holds` waits until the others, which commas separate, have been asked.
    """
    packages = scripts.folder.parent / "site-packages"
    packages.mkdir()
    (packages / "loops.py").write_text(PRELUDE + textwrap.dedent(library))
    path = scripts.write(script)
    with Model(("127.0.0.1", 0), Handler) as model:
        model.change, model.log, model.holds, model.seconds, model.overlapped = threading.Condition(), [], {}, 0, False
        threading.Thread(target=model.serve_forever, args=(0.02,), daemon=True).start()
        env = {"MODEL": f"http://127.0.0.1:{model.server_port}"}
        env["PYTHONPATH"] = f"{packages}:{scripts.env('')['PYTHONPATH']}"
        plain, needed = scripts.plain(path, env=env), model.log
        model.log, model.holds, model.seconds = [], holds, seconds
        ahead = scripts.ahead(path, options=["--prefetch", "models"], env=env, timeout=240)
        model.shutdown()
    assert (plain.code, ahead.code, ahead.stdout, ahead.stderr) == (0, 0, plain.stdout, plain.stderr)
    assert model.overlapped or not holds
    return list((Counter(model.log) - Counter(needed)).elements())


LOOPS = {
    "text": "def main(): return [ask(item) for item in items()]",
    "a schema": """
        FORM = {"json_schema": {"schema": {"properties": {"name": {"type": "string"}}}}}
        def main():
            for item in items():
                print(json.loads(ask(item, response_format=FORM))["name"].upper())
    """,
    "the first request again": "def main(): return list(map(ask, ['item 0', 'item', *items()]))",
}


@pytest.mark.parametrize("name", LOOPS)
def test_a_whole_loop_starts_before_its_first_answer(scripts, name):
    assert compare(scripts, LOOPS[name], {"item 0": "item 11"}) == []


def test_later_steps_are_made_from_real_answers_only(scripts):
    library = "def main(): return ask(' '.join(ask(f'grade {item} {ask(item)}') for item in items()))"
    assert compare(scripts, library, {"item 0": "grade item 11"}) == []


@pytest.mark.parametrize("again", ["item", "f'{item}, in hex please'"])
def test_what_follows_from_rejecting_a_made_up_answer_is_not_sent(scripts, again):
    library = f"""
        def main():
            for item in items(4):
                print(answer if re.fullmatch("[0-9a-f]+", answer := ask(item)) else ask({again}))
    """
    assert compare(scripts, library, {}, seconds=4 * LEAST_WAIT) == []


def test_lanes_take_the_inner_loop_while_passes_have_the_outer_one(scripts):
    library = "def main(name): return [ask(f'{name} {item}') for item in items(5)]"
    script = "import loops\nfor name in 'ab':\n    print(loops.main(name))"
    assert compare(scripts, library, {"a item 0": "b item 0", "a item 1": "a item 4"}, script) == []
