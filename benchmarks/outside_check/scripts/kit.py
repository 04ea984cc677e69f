"""What the scripts share. Every answer begins with a serial that the server gives only once."""

import hashlib
import json
import os
import sys
import urllib.request
from contextlib import contextmanager

LABEL, URL, SHARED = sys.argv[1:4]
SIZE, IS_WATCHED = int(sys.argv[4]), sys.argv[5] == "watched"
serials = []
steps = []


def send(method, path, body=None):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(URL + path, data, {"Content-Type": "application/json"}, method=method)
    return urllib.request.urlopen(request)


def keep(answer):
    """Note that the script has consumed this. A watched script also tells the server, past the record."""
    serials.append(answer.split()[0])
    if IS_WATCHED:
        with send("POST", f"/witness/{LABEL}", {"place": len(serials), "serial": serials[-1]}) as reply:
            reply.read()
    return answer


def prompt(text, **more):
    return {"model": "m", "max_tokens": 20, "messages": [{"role": "user", "content": f"{LABEL} {text}"}], **more}


def complete(text):
    with send("POST", "/v1/chat/completions", prompt(text)) as reply:
        return json.load(reply)["choices"][0]["message"]["content"]


def ask(text):
    return keep(complete(text))


def words(text):
    with send("POST", "/v1/chat/completions", prompt(text, stream=True, stream_options={"include_usage": True})) as r:
        for line in r:
            if line.startswith(b"data: {"):
                for choice in json.loads(line[6:])["choices"]:
                    yield choice["delta"].get("content", "")


def fetch(kind, name):
    with send("GET", f"/{kind}/{LABEL}/{name}") as reply:
        return keep(reply.read().decode())


def next_effect(**fields):
    """The path and body of a side effect, which shows all that the script has consumed so far."""
    steps.append(None)
    return f"/act/{LABEL}/{len(steps)}/", {"after": " ".join(serials), **fields}


def act(**fields):
    path, body = next_effect(**fields)
    with send("POST", path, body) as reply:
        return keep(reply.read().decode())


@contextmanager
def account():
    print(LABEL, "key", hashlib.sha256(os.environ.get("TEAM_API_KEY", "").encode()).hexdigest()[:8])
    try:
        yield
    finally:
        print("consumed", *serials)
