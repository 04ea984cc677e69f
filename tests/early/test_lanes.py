"""Loops in an installed package, which the interpreter does not step through and lanes do."""

import hashlib
import json
import textwrap
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lookahead.agent.lanes.starter import LEAST_WAIT
from lookahead.agent.lanes.sweep import FIRST_WIDTH, GROWTH

PRELUDE = """
import asyncio, atexit, json, os, random, sqlite3, subprocess, tempfile, threading, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

def post(path, body, url=os.environ["MODEL"]):
    return json.load(urllib.request.urlopen(url + path, json.dumps(body).encode()))

def chat(prompt):
    return {"model": "m", "messages": [prompt]}

def ask(prompt):
    return post("/v1/chat/completions", chat(prompt))["content"]

def act(text):
    return post("/act", {"messages": [f"act {text}"]}, os.environ["WORLD"])

def items():
    yield from (f"item {n}" for n in range(9))
"""


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        model = self.server
        (prompt,) = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["messages"]
        with model.change:
            model.log.append(prompt)
            model.change.notify_all()
            if model.held and not model.overlapped and prompt.startswith(f"{model.held} "):
                n = int(prompt.removeprefix(model.held).split()[0])
                later, model.seconds = f"{model.held} {n + 1}", (n + 2) * LEAST_WAIT
                if model.change.wait_for(lambda: any(one.startswith(later) for one in model.log), 3 ** min(n, 7) / 50):
                    model.overlapped, model.seconds = True, 1.25 * LEAST_WAIT
        time.sleep(model.seconds * (self.path != "/act"))
        answer = json.dumps({"content": hashlib.sha256(prompt.encode()).hexdigest()[:12]}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, *args):
        pass


class Model(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, scripts):
        super().__init__(("127.0.0.1", 0), Handler)
        self.world = ThreadingHTTPServer(("127.0.0.1", 0), lambda sock, peer, _: Handler(sock, peer, self))
        self.scripts, self.change = scripts, threading.Condition()

    def handle_error(self, *args):
        """A guess has been hung up on."""

    def compare(self, library, held="item", script="import loops\nprint(loops.main())", mark="models"):
        """Assert that output, files and side effects are Python's, and return the prompts that were sent besides.

        The answer to each numbered `held` waits for the next to be asked, ever longer, until two have overlapped.
        """
        packages = self.scripts.folder.parent / "site-packages"
        packages.mkdir()
        (packages / "loops.py").write_text(PRELUDE + textwrap.dedent(library))
        path = self.scripts.write(script)
        ports = {"MODEL": self.server_port, "WORLD": self.world.server_port}
        env = {name: f"http://127.0.0.1:{port}" for name, port in ports.items()} | {"TMPDIR": "."}
        env["PYTHONPATH"] = f"{packages}:{self.scripts.env('')['PYTHONPATH']}"
        self.log, self.seconds, self.held, self.overlapped = [], 0, None, False
        plain, needed = self.scripts.plain(path, env=env), self.log
        self.log, self.seconds, self.held = [], 1.25 * LEAST_WAIT, held
        ahead = self.scripts.ahead(path, options=["--prefetch", mark], env=env, timeout=240)
        assert (plain.code, ahead.code) == (0, 0), plain.stderr + ahead.stderr
        assert (ahead.stdout, ahead.stderr, files_in(ahead.cwd)) == (plain.stdout, plain.stderr, files_in(plain.cwd))
        assert [one for one in self.log if "act" in one] == [one for one in needed if "act" in one]
        assert self.overlapped or not held
        return list((Counter(self.log) - Counter(needed)).elements())


def files_in(folder):
    return {path.relative_to(folder): path.suffix == ".txt" and path.read_text() for path in folder.rglob("*")}


@pytest.fixture
def model(scripts):
    with Model(scripts) as server, server.world:
        for each in server, server.world:
            threading.Thread(target=each.serve_forever, args=(0.02,), daemon=True).start()
        yield server
        server.shutdown()
        server.world.shutdown()


LOOPS = {
    "comprehension": "def main(): return [ask(item) for item in items()]",
    "built-in": "def main(): return sorted(items(), key=ask)",
    "generators": "def main(): return ' '.join(text.upper() for text in (ask(item) for item in items()))",
    "recursion": "def main(n=0): return [ask(f'item {n}'), *main(n + 1)] if n < 9 else []",
    "counter and draws": """
        def main():
            n, answers = 0, []
            random.seed(1)
            while n < 9:
                answers.append(ask(f"item {n} {random.random()}"))
                n += 1
            return answers
    """,
    "threads between calls": """
        def main():
            for item in items():
                with ThreadPoolExecutor() as pool:
                    print(pool.submit(str.upper, ask(item)).result())
                (worker := threading.Thread(target=print, args=[item])).start()
                worker.join()
    """,
    "a worker thread": """
        def main():
            (worker := threading.Thread(target=lambda: print(list(map(ask, items()))))).start()
            worker.join()
    """,
    "an event loop for each item": """
        import httpx
        async def one(item):
            async with httpx.AsyncClient(timeout=None) as client:
                reply = await client.post(os.environ["MODEL"] + "/v1/chat/completions", json=chat(item))
            return reply.json()
        def main(): return [asyncio.run(one(item)) for item in items()]
    """,
    "one event loop": """
        import aiohttp
        async def each():
            async with aiohttp.ClientSession(os.environ["MODEL"]) as session:
                for item in items():
                    async with session.post("/v1/chat/completions", json=chat(item)) as reply:
                        print(await reply.text())
        def main(): return asyncio.run(each())
    """,
    "files": """
        def main():
            atexit.register(Path("ended.txt").write_text, "ended")
            with open("log.txt", "a") as log:
                for item in items():
                    print(answer := ask(item), file=log, flush=True)
                    (folder := Path("out", item)).mkdir(parents=True)
                    (folder / "draft.txt").write_text(answer)
                    (folder / "draft.txt").replace(folder / "answer.txt")
                    assert (folder / "answer.txt").read_text() == answer
                    assert folder.is_dir() and os.path.getsize(folder / "answer.txt") == len(answer)
    """,
    "temporary files": """
        def main():
            for item in items():
                with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile("w+") as file:
                    Path(folder, "answer").write_text(answer := ask(item))
                    print(answer, file=file, flush=True)
                    assert open(file.name).read().strip() == Path(folder, "answer").read_text()
    """,
    "a database": """
        def main():
            db = sqlite3.connect("answers.db")
            db.execute("pragma journal_mode = wal")
            db.execute("create table answers (text)")
            for item in items():
                db.execute("insert into answers values (?)", [ask(item)])
                db.commit()
            return db.execute("select * from answers").fetchall()
    """,
    "side effects": """
        def main():
            for item in items():
                act(answer := ask(item))
                subprocess.run(f"echo {answer} >> ran.txt", shell=True, check=True)
    """,
}


@pytest.mark.parametrize("name", LOOPS)
def test_items_overlap_and_nothing_else_is_sent(model, name):
    assert model.compare(LOOPS[name], mark="models reads=" if name == "side effects" else "models") == []


def test_a_lane_goes_on_to_the_calls_that_follow_from_its_answer(model):
    library = "def main(): return [ask(f'grade {item} {ask(item)}') for item in items()]"
    assert model.compare(library, held="grade item") == []


def test_a_lane_goes_through_an_inner_loop_to_the_call_that_needs_all_its_answers(model):
    library = """
        def main():
            for item in items():
                drafts = [ask(f"{side} {item}") for side in ("for", "against")]
                print(ask(f"judge {item} {drafts}"))
    """
    assert model.compare(library, held="judge item") == []


def test_a_call_that_quotes_earlier_items_is_not_sent_with_stand_ins(model):
    assert model.compare("def main(): return ask(' '.join(map(ask, items())))") == []


@pytest.mark.parametrize("step", ["text + ask(text)", "str(int(ask(text), 16) % 9973)"])
def test_a_chain_wastes_no_call(model, step):
    library = f"""
        def main(text="start"):
            for _ in items():
                text = {step}
            return text
    """
    assert model.compare(library, held=None) == []


def test_a_loop_that_ends_early_wastes_no_more_than_its_hits_have_earned(model):
    library = f"""
        def main(n=0):
            while ask(f"item {{n}}") != "{hashlib.sha256(b"item 2").hexdigest()[:12]}":
                n += 1
    """
    assert len(model.compare(library, held=None)) <= FIRST_WIDTH + GROWTH


def test_lookups_after_the_loop_keep_the_waits_between_them(model, scripts):
    del scripts.changes["shadow.pauses"]  # A stall that the shadow takes for a wait only holds a lookup back.
    script = """
        import select, loops
        from lookahead import tool
        look = tool(prefetch=True)(lambda n: loops.post("/look", {"messages": [f"look {n}"]}))
        loops.main()
        for n in range(3):
            look(n)
            select.select([], [], [], 0.1)
    """
    assert model.compare(LOOPS["comprehension"], script=script) == []


def test_a_mark_ends_with_its_tool_and_no_side_effect_runs_early(model):
    script = """
        import loops
        from lookahead import tool

        @tool(prefetch=True, quota="model", reads=())
        def words(item):
            yield loops.post("/own", {"messages": [item]})["content"]

        @tool
        def save(word):
            return loops.act(word)

        loops.main(words, save)
    """
    library = """
        def main(words, save):
            for item in items():
                for word in words(item):
                    act(item)
                    print(save(word)["content"])
    """
    assert model.compare(library, script=script) == []
