"""A seeded model that calls tools, a search API and a webhook, with one log. `lookahead sim` calls no tools."""

import hashlib
import json
import random
import re
import threading
import time
import uuid
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

LOG = []
STORED = {}  # A stored answer's id gives its seed.


def words(rng, count):
    return " ".join("".join(rng.choice("bdfgklmnprstvz") + rng.choice("aeiou") for _ in "123") for _ in range(count))


def fill(schema, rng):
    if "enum" in schema:
        return rng.choice(schema["enum"])
    if schema["type"] == "object":
        return {name: fill(field, rng) for name, field in schema["properties"].items()}
    return rng.randint(1, 10) if schema["type"] == "integer" else words(rng, 5)


def answer(body, rng):
    """Give text, or a tool's name and arguments."""
    prompt = json.dumps(body)
    tools = [tool.get("function", tool) for tool in body.get("tools") or []]
    results = prompt.count('"function_call_output"') + prompt.count('"role": "tool"')
    if tools and (results == 0 or (results == 1 and rng.random() < 0.3)):
        return tools[0]["name"], json.dumps(fill(tools[0]["parameters"], rng))
    if tools and tools[-1]["name"] == "final_result":
        return "final_result", json.dumps(fill(tools[-1]["parameters"], rng))
    if schema := body.get("text", {}).get("format", {}).get("schema"):
        return json.dumps(fill(schema, rng))
    if "solution.py" in prompt:
        factor = int(re.search(r"times (\d+)", prompt)[1]) + (rng.random() < 0.45)
        return f"```python\n# {words(rng, 6)}\ndef scale(x):\n    return x * {factor}\n```"
    if "one PostgreSQL query" in prompt:
        rest = f"FROM orders WHERE amount > {rng.randint(1, 400)} GROUP BY region ORDER BY region"
        return f"-- {words(rng, 4)}\nSELECT region, {rng.choice(['sum', 'max', 'count'])}(amount) {rest}"
    if "one per line" in prompt:
        return "\n".join(words(rng, 4) for _ in range(4))
    return words(rng, 25)


def model(path, body, rng, seed):
    said = answer(body, rng)
    reply = {"id": f"resp_{uuid.uuid4().hex}", "model": body["model"]}
    usage = {"input_tokens": 100, "output_tokens": 30}
    if path.endswith("/messages"):
        content = [{"type": "text", "text": said}]
        return reply | dict(type="message", role="assistant", content=content, stop_reason="end_turn", usage=usage)
    if path.endswith("/completions"):
        message = {"role": "assistant", "content": said}
        if isinstance(said, tuple):
            call = {"id": f"call_{seed}", "type": "function", "function": {"name": said[0], "arguments": said[1]}}
            message |= {"content": None, "tool_calls": [call]}
        choice = {"index": 0, "message": message, "finish_reason": "stop" if message["content"] else "tool_calls"}
        usage = {"prompt_tokens": 100, "completion_tokens": 30, "total_tokens": 130}
        return reply | dict(object="chat.completion", created=1, choices=[choice], usage=usage)
    if isinstance(said, tuple):
        item = dict(type="function_call", id=f"fc_{seed}", call_id=f"call_{seed}", name=said[0], arguments=said[1])
    else:
        content = [{"type": "output_text", "text": said, "annotations": []}]
        item = dict(type="message", id=f"msg_{seed}", role="assistant", content=content)
    STORED[reply["id"]] = seed
    usage |= dict(total_tokens=130, output_tokens_details={"reasoning_tokens": 0})
    usage |= dict(input_tokens_details={"cached_tokens": 0, "cache_write_tokens": 0})
    output = [item | {"status": "completed"}]
    return reply | dict(object="response", created_at=1, status="completed", output=output, tools=[], usage=usage)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def serve(self):
        start, path = time.time(), self.path
        body = json.loads(self.rfile.read(int(self.headers.get("content-length", 0))) or "{}")
        args = json.dumps(body, sort_keys=True)
        if path.startswith("/v1/"):
            run = (self.headers.get("x-api-key") or self.headers["authorization"]).split("sk-")[-1]
        else:
            _, run, path = path.split("/", 2)
        parent = body.get("previous_response_id")
        seeded = args.replace(parent, STORED.get(parent, "")) if parent else args
        seed = hashlib.sha256((path + seeded).encode()).hexdigest()[:16]
        rng, status = random.Random(seed), 200
        if self.command == "DELETE":
            STORED.pop(path.split("/")[-1], None)
            tool, seconds, result = "delete", 0, {"deleted": True}
        elif parent and parent not in STORED:
            tool, seconds, result, status = "ask", 0, {"error": {"message": "No such response."}}, 404
        elif path.startswith("/v1/"):
            tool, seconds, result = "ask", rng.uniform(1, 3), model(path, body, rng, seed)
        elif path.startswith("search"):
            hits = [{"id": words(rng, 3).replace(" ", "-"), "snippet": words(rng, 10)} for _ in range(3)]
            tool, seconds, result = "lookup", rng.uniform(0.3, 0.8), {"results": hits}
        elif path.startswith("pages"):
            tool, seconds, result = "lookup", rng.uniform(0.2, 0.6), words(rng, 200)
        else:
            tool, seconds, result = "hook", 0.1, {"ok": True}
        data = json.dumps(result)
        LOG.append(dict(run=run, tool=tool, args=f"{path} {args}", result=data, start=start, end=start + seconds))
        time.sleep(seconds)
        with suppress(OSError):
            self.send_response(status)
            self.send_header("content-type", "application/json")
            self.send_header("content-length", str(len(data)))
            self.end_headers()
            self.wfile.write(data.encode())

    do_GET = do_POST = do_DELETE = serve

    def log_message(self, *args):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, request, client_address):
        pass  # Killed clients reset their connections.


def start(host, port):
    threading.Thread(target=Server((host, port), Handler).serve_forever, daemon=True).start()
