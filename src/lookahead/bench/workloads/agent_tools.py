"""The workloads' tools: calls to `lookahead sim`, marked as a user would mark them.

AGENT_URL     the simulator
AGENT_RUN     this run's name in the simulator's log
AGENT_SCALE   the simulator's time scale; it applies to back-off and local work too
AGENT_WORK    multiplies local work; 0 turns it off
AGENT_CLIENT  `openai` sends model calls through the official SDK
AGENT_TLS_URL the simulator over TLS. With it, model calls are realistic: they go there through the SDK, with prompts
              of 2,000 to 50,000 tokens, and half of them are streamed
AGENT_ROOT    the certificate to trust for that, as PEM
AGENT_TRACE   a file, or `-` for stderr, that gets a line for each result that the script receives
AGENT_REPLAY  a JSON list of results to hand out in order, with no server
"""

import hashlib
import json
import logging
import os
import sys
import time
import zlib

import httpx

from lookahead import tool

URL = os.environ.get("AGENT_URL", "http://127.0.0.1:8100")
RUN = os.environ.get("AGENT_RUN", "run")
SCALE = float(os.environ.get("AGENT_SCALE", "1"))
STEPS_A_SECOND = 12_000_000 * SCALE * float(os.environ.get("AGENT_WORK", "1"))
LEAST_TOKENS, MOST_TOKENS = 2_000, 50_000

logging.getLogger("httpx").setLevel(logging.WARNING)  # A replay makes no requests, and has to print the same.
_replay = _sdk = _library = None
if "AGENT_REPLAY" in os.environ:
    with open(os.environ["AGENT_REPLAY"]) as results:
        _replay = iter(json.load(results))
else:
    _http = httpx.Client(
        base_url=URL,
        headers={"Authorization": f"Bearer {RUN}"},
        timeout=600,
        limits=httpx.Limits(max_connections=None),
        trust_env=False,
    )
    if "AGENT_TLS_URL" in os.environ:
        import random
        import ssl

        import openai

        _secure = openai.DefaultHttpxClient(verify=ssl.create_default_context(cadata=os.environ["AGENT_ROOT"]))
        _sdk = openai.OpenAI(
            base_url=f"{os.environ['AGENT_TLS_URL']}/v1", api_key=RUN, max_retries=8, http_client=_secure
        )
        _letters = (b"etaoinshrdlucmfw    " * 13)[:256]
        _library = random.Random(0).randbytes(8 * MOST_TOKENS).translate(_letters).decode()
    elif os.environ.get("AGENT_CLIENT") == "openai":
        import openai

        _sdk = openai.OpenAI(base_url=f"{URL}/v1", api_key=RUN, max_retries=8)

_trace_path = os.environ.get("AGENT_TRACE", os.devnull)
_trace = sys.stderr if _trace_path == "-" else open(_trace_path, "a", buffering=1)  # noqa: SIM115

# The trace proves the order of events with no help from clocks. Only the simulator's answer has the call's id, and a
# side effect carries a stamp that is not known until the script has reached it.
_answer_id, _stamps = "-", {"latest": 0.0}


def _read(response):
    global _answer_id
    _answer_id = response.headers.get("X-Request-Id", "-")
    return response.raise_for_status().json()


def _post(path, body, headers=None):
    return _read(_http.post(path, json=body, headers=headers))


def _act(path, body):
    return _post(path, body, {"X-Stamp": repr(_stamps["latest"])} if _trace_path != os.devnull else None)


def _post_until_served(path, body):
    pause = 0.5
    for _ in range(50):
        response = _http.post(path, json=body)
        if response.status_code not in (429, 503):
            break
        time.sleep(pause * SCALE)
        pause = min(2 * pause, 8)
    return _read(response)


def _background(draw):
    """Text that the simulator reads and bills for, but that changes no answer. Its length is log-uniform."""
    size = 4 * int(LEAST_TOKENS * (MOST_TOKENS / LEAST_TOKENS) ** (draw % 1001 / 1000))
    start = draw % (4 * MOST_TOKENS)
    return {"role": "user", "content": "Background: " + _library[start : start + size]}


def _stream(messages, temperature):
    global _answer_id
    stream = _sdk.chat.completions.create(model="sim", messages=messages, temperature=temperature, stream=True)
    _answer_id = stream.response.headers["X-Request-Id"]
    return "".join([chunk.choices[0].delta.content or "" for chunk in stream])


def _stream_until_whole(messages, temperature):
    """The SDK retries a refusal, but not a stream that breaks off."""
    for _ in range(4):
        try:
            return _stream(messages, temperature)
        except Exception:
            continue
    return _stream(messages, temperature)


@tool(prefetch=True, quota="model")
def _ask(prompt, reply, temperature):
    global _answer_id
    messages = [{"role": "system", "content": f"Reply as: {reply}"}, {"role": "user", "content": prompt}]
    if _library:
        draw = zlib.crc32(prompt.encode())
        messages.append(_background(draw))
        if draw >> 31:
            return _stream_until_whole(messages, temperature)
    if _sdk:
        completion = _sdk.chat.completions.create(model="sim", messages=messages, temperature=temperature)
        _answer_id = completion._request_id
        return completion.choices[0].message.content
    answer = _post_until_served("/v1/chat/completions", dict(model="sim", messages=messages, temperature=temperature))
    return answer["choices"][0]["message"]["content"]


@tool(prefetch=True)
def _search(query, k):
    return _post_until_served("/tools/search", {"query": query, "k": k})


@tool(prefetch=True, reads="workspace")
def _read_file(path):
    return _post("/tools/read_file", {"path": path})


@tool(writes="workspace")
def _write_file(path, text):
    return _act("/tools/write_file", {"path": path, "text": text})


@tool(writes="workspace")
def _sandbox(command):
    return _act("/tools/sandbox", {"command": command})


@tool(writes="outbox")
def _notify(channel, text):
    return _act("/tools/notify", {"channel": channel, "text": text})


def _traced(name, function, **args):
    asked = time.time()
    if name in ("write_file", "sandbox", "notify"):
        _stamps["latest"] = asked
    result = function(**args) if _replay is None else next(_replay)
    checksum = hashlib.sha256(json.dumps([name, args, result], sort_keys=True).encode()).hexdigest()[:16]
    print("trace", checksum, _answer_id, asked, time.time(), file=_trace)
    return result


def ask(prompt, reply="<words 40>", temperature=0):
    """A model call. `reply` is the template of its answer."""
    return _traced("ask", _ask, prompt=prompt, reply=reply, temperature=temperature)


def search(query, k=5):
    """`k` hits, each with a title, url, snippet and score."""
    return _traced("search", _search, query=query, k=k)


def read_file(path):
    """What was last written at `path`, or made-up text."""
    return _traced("read_file", _read_file, path=path)


def write_file(path, text):
    return _traced("write_file", _write_file, path=path, text=text)


def sandbox(command):
    """The command's exit_code and stdout. The latter is also written to sandbox.log."""
    return _traced("sandbox", _sandbox, command=command)


def notify(channel, text):
    return _traced("notify", _notify, channel=channel, text=text)


def crunch(text, seconds):
    """Local work, not a tool: about `seconds` of pure Python, giving a number that depends on `text` alone."""
    number = state = zlib.crc32(text.encode()) % 1_000_003
    for step in range(int(seconds * STEPS_A_SECOND)):
        state = (state * 31 + step) % 1_000_003
    return number if state >= 0 else state


if _replay is not None:
    _crunch = crunch

    def crunch(text, seconds):
        """A replay may skip the work, so it says how much there was."""
        print(f"work {seconds:f}", file=_trace)
        return _crunch(text, seconds)
