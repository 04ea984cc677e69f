"""A model, tools and a receiver of callbacks, with truly random answers and a log of every request.

python server.py PORT LOG [cancellable]
"""

import asyncio
import json
import random
import secrets
import sys
import time

from aiohttp import web

USAGE = {"prompt_tokens": 10, "completion_tokens": 10, "total_tokens": 20}


def document(answer):
    choice = {"index": 0, "finish_reason": "stop", "message": {"role": "assistant", "content": answer}}
    return json.dumps({"object": "chat.completion", "model": "m", "choices": [choice], "usage": USAGE})


def events(answer):
    """A stream's parts. Its words add up to the answer."""
    first, *rest = answer.split()
    choices = [[{"index": 0, "delta": {"content": word}}] for word in [first, *(" " + word for word in rest)]]
    choices.append([{"index": 0, "delta": {}, "finish_reason": "stop"}])
    chunks = [{"choices": each} for each in choices] + [{"choices": [], "usage": USAGE}]
    parts = [f"data: {json.dumps({'object': 'chat.completion.chunk', 'model': 'm'} | each)}\n\n" for each in chunks]
    return [*parts[:-3], "".join(parts[-3:]) + "data: [DONE]\n\n"]


def identify(path, body):
    """A request's kind, and the label of its run."""
    if path.startswith("/v1/"):
        return "model", body["messages"][0]["content"].split()[0]
    return tuple(path.split("/")[1:3])


class Server:
    def __init__(self, log, is_cancellable):
        self.log, self.is_cancellable = log, is_cancellable
        self.values, self.effects = {}, {}

    def write(self, **entry):
        print(json.dumps(entry), file=self.log, flush=True)

    def decide(self, kind, label, path, body):
        """What follows the serial in the answer, the status, and the time that it takes."""
        if kind == "model":
            seconds = 2.0 if "timed" in label else min(0.3 + random.expovariate(2.5), 3)
            return f"{random.choice(['yes', 'no'])} {secrets.token_hex(2)} {secrets.token_hex(2)}", 200, seconds
        if kind == "value":
            return self.values.get((label, path.split("/")[3]), "unset"), 200, 0.1
        if kind == "act":
            self.values[label, body.get("name")] = body.get("value")
            return "done", 200, random.uniform(0.1, 0.6)
        if kind == "flaky" and random.random() < 0.3:
            return "failed", 500, 0.1
        return f"page {secrets.token_hex(4)}", 200, random.uniform(0.1, 0.3)

    async def handle(self, request):
        text, now, path = await request.text(), time.time(), request.path
        body = json.loads(text or "{}")
        kind, label = identify(path, body)
        if kind == "seen":
            return web.json_response(self.effects.get(path.removeprefix("/seen")))
        if kind in ("witness", "hook"):
            headers = {name.lower(): value for name, value in request.headers.items()} if kind == "hook" else {}
            self.write(kind=kind, label=label, t=now, body=body, text=text, headers=headers)
            return web.Response(text="ok")
        serial = "s" + secrets.token_hex(6)
        rest, status, seconds = self.decide(kind, label, path, body)
        answer = f"{serial} {rest}"
        if kind == "act":
            self.effects[path] = answer
        entry = {"kind": kind, "label": label, "path": path, "body": body, "answer": answer, "status": status}
        self.write(serial=serial, t=now, seconds=seconds, **entry)
        ended = None
        try:
            if not body.get("stream"):
                await asyncio.sleep(seconds)
                ended = time.time()
                if kind == "model":
                    return web.Response(text=document(answer), content_type="application/json")
                return web.Response(text=answer, status=status)
            response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
            await response.prepare(request)
            for part in (parts := events(answer)):
                await asyncio.sleep(seconds / len(parts))
                ended = time.time() if part is parts[-1] else None
                await response.write(part.encode())
            return response
        except ConnectionError:
            return web.Response()
        finally:
            freed = time.time() if self.is_cancellable else now + seconds
            self.write(serial=serial, ended=ended or freed, hung_up=not ended)


if __name__ == "__main__":
    with open(sys.argv[2], "a") as log:
        app = web.Application()
        app.router.add_route("*", "/{path:.*}", Server(log, "cancellable" in sys.argv).handle)
        options = {"print": None, "access_log": None, "backlog": 1024, "handler_cancellation": True}
        web.run_app(app, host="127.0.0.1", port=int(sys.argv[1]), **options)
