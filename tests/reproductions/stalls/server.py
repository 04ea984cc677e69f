"""The tool servers: `python server.py HOST PORT LOG [cancellable]`. Answers are truly random, and every request is logged.

A request says how long it takes: `x-seconds`, or `~1.5~` in its prompt. Unless cancellable, a hang-up ends no model call.
"""
import asyncio, json, os, re, sys, time
from aiohttp import web

HOST, PORT, LOG = sys.argv[1:4]
USAGE = {"prompt_tokens": 7, "completion_tokens": 3, "total_tokens": 10}
CANCELLABLE = "cancellable" in sys.argv[4:]
log, store, effects, numbers = open(LOG, "a", buffering=1), {}, {}, iter(range(10**9))


def note(**fields):
    print(json.dumps({"t": time.time(), **fields}), file=log)


def begin(request, kind, **fields):
    note(event="begin", id=(number := next(numbers)), kind=kind, peer=request.remote, **fields)
    return number


async def work(request, seconds, may_stop):
    """Returns whether the client is still there."""
    until = time.monotonic() + seconds
    while (left := until - time.monotonic()) > 0:
        if may_stop and request.transport is None:
            return False
        await asyncio.sleep(min(left, 0.02) if may_stop else left)
    return request.transport is not None


def seconds_of(request, text=""):
    found = re.search(r"~([0-9.]+)~", text)
    return float(found[1] if found else request.headers.get("x-seconds", 0.2))


async def chat(request):
    body = await request.json()
    prompt, words = body["messages"][-1]["content"], [os.urandom(3).hex() for _ in range(8 if body.get("stream") else 2)]
    answer, seconds, is_there = " ".join(words), seconds_of(request, prompt), True
    number = begin(request, "model", arg=prompt, answer=answer, seconds=seconds)
    head = {"id": f"c{number}", "created": 1, "model": "m"}
    try:
        if not body.get("stream"):
            is_there = await work(request, seconds, CANCELLABLE)
            choice = {"index": 0, "finish_reason": "stop", "message": {"role": "assistant", "content": answer}}
            return web.json_response(head | {"object": "chat.completion", "choices": [choice], "usage": USAGE})
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        for n, word in enumerate(words):
            is_there = await work(request, seconds / len(words), CANCELLABLE)
            if not is_there and CANCELLABLE:
                break
            chunk = head | {"object": "chat.completion.chunk", "choices": [{"index": 0, "delta": {"content": " " * bool(n) + word}}]}
            chunk |= {"usage": USAGE} if n == len(words) - 1 else {}
            try:
                await response.prepare(request)
                await response.write(f"data: {json.dumps(chunk)}\n\n".encode() + b"data: [DONE]\n\n" * (n == len(words) - 1))
            except ConnectionError:
                is_there = False
        return response
    finally:
        note(event="end", id=number, hung_up=not is_there)


async def search(request):
    number = begin(request, "search", arg=request.query["q"], answer=(answer := os.urandom(6).hex()))
    note(event="end", id=number, hung_up=not await work(request, seconds_of(request), True))
    return web.Response(text=answer)


async def blob(request):
    number = begin(request, "blob", arg=request.query["q"], answer="")
    note(event="end", id=number, hung_up=not await work(request, float(request.headers.get("x-seconds", 0)), True))
    return web.Response(body=os.urandom(int(request.query["size"])))


async def read(request):
    number = begin(request, "read", arg=(key := request.match_info["key"]), answer=(answer := store.get(key, "none")))
    note(event="end", id=number, hung_up=not await work(request, seconds_of(request), True))
    return web.Response(text=answer)


async def effect(request):
    body, receipt = json.loads(await request.read()), "r" + os.urandom(5).hex()
    number = begin(request, "effect", arg=body["label"], payload=body["payload"], call=body["call"], answer=receipt)
    effects.setdefault(body["call"], []).append(receipt)
    effects.setdefault(body["label"], []).append(receipt)
    effects[body["label"].split()[0]] = [body["label"], receipt]  # The run's latest.
    seconds = seconds_of(request)
    await work(request, seconds / 2, False)
    if key := request.match_info.get("key"):
        store[key] = body["payload"]
    note(event="end", id=number, hung_up=not await work(request, seconds / 2, False))
    return web.Response(text=receipt)


async def hook(request):
    headers = {name: request.headers.get("webhook-" + name) for name in ("id", "timestamp", "signature")}
    with open(LOG + ".hooks", "a") as hooks:
        hooks.write(json.dumps({"t": time.time(), "body": await request.text(), **headers}) + "\n")
    await asyncio.sleep(0.3)
    return web.Response()


async def look_up(request):
    return web.json_response(effects.get(request.query["call"], []))


app = web.Application(client_max_size=1 << 26)
app.add_routes([web.post("/v1/chat/completions", chat), web.get("/search", search), web.get("/blob", blob), web.get("/kv/{key}", read),
                web.put("/kv/{key}", effect), web.post("/effect", effect), web.get("/operator", look_up), web.post("/hook", hook)])
web.run_app(app, host=HOST, port=int(PORT), print=None, access_log=None, handler_cancellation=False, backlog=1024)
