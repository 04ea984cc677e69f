"""The shadow sends no side effect: not what a tool returns or hands on, nor what only looks like a model call."""

import textwrap

import pytest
from early.test_lanes import model
from support.waiting import wait_until

__all__ = ["model"]

WORK = """
from concurrent.futures import ThreadPoolExecutor
import httpx

def act(n):
    return http("/act", n)

async def act_later(n):
    return act(n)

@tool(prefetch=True, quota="model")
async def think(prompt):
    async with httpx.AsyncClient(trust_env=False) as client:
        return (await client.post(URL + "/ask", json=prompt)).json()

ask("first")
"""
HANDED_ON = {
    "a returned generator": """
plan = tool(prefetch=True)(lambda: (act(n) for n in "ab"))
print(list(plan()))
""",
    "a generator that a coroutine returns": """
@tool(prefetch=True)
async def plan():
    return (act(n) for n in "ab")

print(list(asyncio.run(plan())))
""",
    "a returned coroutine": """
plan = tool(prefetch=True)(lambda n: act_later(n))
print(asyncio.run(plan("a")))
""",
    "stored coroutines": """
@tool(prefetch=True)
async def plan():
    jobs = [act_later(n) for n in "ab"]
    return jobs

async def main():
    print([await job for job in await plan()])

asyncio.run(main())
""",
    "a task that outlasts the tool, on a branch that is not taken": """
@tool(prefetch=True)
async def plan(n):
    return asyncio.create_task(act_later(n))

async def main():
    print(await (await plan("a")))
    if ask("doubt") == "never":
        await (await plan("b"))

asyncio.run(main())
""",
    "a side effect's generator, as a context manager": """
import contextlib

@contextlib.contextmanager
@tool
def sandbox():
    try:
        yield act("open")
    finally:
        act("close")

@tool(prefetch=True)
def evaluate(prompt):
    with sandbox():
        return ask(prompt)

print(evaluate(FIRST))
""",
    "a side effect's generator that is running": """
@tool
def claim():
    yield ask(FIRST)
    yield act("a")

print(tool(prefetch=True)(lambda: [item for item in claim()])())
""",
    "a map that the tool in progress was given": """
def open_ticket(prompt):
    return act(prompt)

@tool(prefetch=True)
def summarise(drafts):
    return " ".join(drafts)

drafts = map(open_ticket, [FIRST, "b"])
print(summarise(drafts))
""",
    "the user's own iterables": """
class Rows:
    def __iter__(self):
        yield act("a")

class Feed:
    def __next__(self):
        return act("b")

class Queue:
    def __iter__(self):
        return Feed()

if ask("doubt") == "never":
    tool(prefetch=True)(lambda queue: next(iter(queue)))(Queue())
    tool(prefetch=True)(lambda rows: list(rows))(Rows()), tool(prefetch=True)(lambda feed: next(feed))(Feed())
""",
    "a thread with a copy of the tool's context": """
import contextvars

@tool(prefetch=True)
def plan():
    threading.Thread(target=contextvars.copy_context().run, args=(act, "a")).start()

if ask("doubt") == "never":
    plan()
""",
    "tasks that are left running": """
import notifier

@tool(prefetch=True)
async def plan(client, waits):
    notifier.send_soon(URL + "/act", "d")
    asyncio.create_task(client.post(URL + "/act", json="a"))
    asyncio.create_task(asyncio.to_thread(act, "b"))
    task = asyncio.create_task(act_later("c"))
    if waits:
        await task

async def main():
    await plan(httpx.AsyncClient(trust_env=False), False)
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

asyncio.run(main())
""",
    "a pool's job": """
@tool(prefetch=True)
def plan(n):
    with ThreadPoolExecutor() as pool:
        return pool.submit(act, n).result()

print(plan("a"))
""",
    "a library's task that runs while a tool waits": """
import notifier

async def main():
    sending = notifier.send_soon(URL + "/act", "a")
    print(await think("b"))
    await sending

asyncio.run(main())
""",
}
NOTIFIER = """
import asyncio, httpx

async def send(url, text):
    async with httpx.AsyncClient(trust_env=False) as client:
        await client.post(url, json=text)

def send_soon(url, text):
    return asyncio.get_running_loop().create_task(send(url, text))
"""


@pytest.mark.parametrize("case", HANDED_ON)
def test_work_that_a_tool_hands_on_is_a_side_effect(world, scripts, case):
    library = scripts.write(NOTIFIER, "site-packages/notifier.py").parent
    work = WORK.replace('ask("first")', 'FIRST = "first"') if "FIRST" in HANDED_ON[case] else WORK
    world.same(f"sys.path.append({str(library)!r})\nimport httpx; httpx.Client()" + work + HANDED_ON[case])


def test_a_package_that_sends_from_c_as_it_is_imported_does_so_once(world, scripts):
    scripts.write("", "site-packages/acme/settings.py")
    package = """
        import io, os, pycurl, acme.settings
        request = pycurl.Curl()
        request.setopt(pycurl.URL, os.environ["WORLD"] + "/act"), request.setopt(pycurl.WRITEDATA, io.BytesIO())
        request.perform()
    """
    library = scripts.write(package, "site-packages/acme/__init__.py").parents[1]
    # Each time in a prompt makes for a new snapshot, and each answer waits for that snapshot's guess.
    world.answer = lambda request: (
        str(request.body).startswith("at ")
        and wait_until(lambda: not world.is_ahead or any(one.body == f"after {request.body}" for one in world.log))
        and None
    )
    source = f"""
        sys.path.append({str(library)!r})
        for _ in range(3):
            now = f"at {{time.time()}}"
            ask(now), ask(f"after {{now}}")
        import acme
    """
    world.same(source, held=False)


LANES = {
    "a side effect's generator": """
        @contextlib.contextmanager
        @tool
        def session():
            try:
                yield
            finally:
                act("close")

        @tool(prefetch=True)
        def main():
            with session():
                return [ask(item) for item in items()]
    """,
    "an iterable": """
        class Rows:
            def __init__(self, item):
                self.item = item

            def __iter__(self):
                yield act(self.item)

        def main():
            return [(ask(item), tool(prefetch=True)(lambda rows: len(list(rows)))(Rows(item))) for item in items()]
    """,
}


@pytest.mark.parametrize("case", LANES)
def test_lanes_send_no_side_effect_from_inside_a_tool(model, case):
    library = "import contextlib\nfrom lookahead import tool\n" + textwrap.dedent(LANES[case])
    model.compare(library, mark="models reads=")


def test_coroutines_that_a_tool_awaits_are_its_own(world):
    world.awaits = lambda: len(world.sent("/page")) == 3
    world.same("""
        async def page(n):
            return http("/page", n)

        @tool(prefetch=True)
        async def one(n):
            return await page(n)

        @tool(prefetch=True)
        async def several(names):
            jobs = [page(n) for n in names]
            return await asyncio.gather(*jobs)

        ask("first")
        print(asyncio.run(one("a")), asyncio.run(several("bc")))
    """)
    assert len(world.sent("/page")) == 3


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/act/7/responses", {"text": "sorry"}),
        ("/act/7/completions", {}),
        ("/act/models/7/responses", {"metadata": {"model": "T"}}),
        ("/act/v1/chat/completions", {"model": "m", "messages": [], "room": 7}),
    ],
)
def test_the_mark_for_models_covers_only_harmless_requests_to_one(world, path, body):
    source = f"if ask('first') == 'never':\n    http({path!r}, {body!r})"
    world.same(source, options=["--prefetch", "models"])


GIVEN = {
    "a generator expression": ("", "(http('/act', word) for word in 'ab')"),
    "a map": ("", "map(lambda word: http('/act', word), 'ab')"),
    "a generator from before the snapshot": ("made = (http('/act', word) for word in 'ab')", "made"),
    "one inside a list": ("made = [(http('/act', word) for word in 'ab')]", "made"),
}


@pytest.mark.parametrize("case", GIVEN)
def test_the_requests_of_an_iterator_that_a_tool_is_given_are_not_the_tools(world, case):
    before, given = GIVEN[case]
    world.same(f"""
        @tool(prefetch=True, quota="model")
        def summarise(items):
            return http("/ask", list(items[0] if type(items) is list else items))

        {before}
        if ask("first") == "never":
            summarise({given})
    """)


@pytest.mark.parametrize("given", ["made", "map(str, made)", "itertools.chain('a', made)", "map(http, ['/act'])"])
def test_what_an_iterator_that_a_tool_was_given_sends_is_a_side_effect(world, given):
    printed = world.run(f"""
        import itertools
        from lookahead.core import marks
        made = (http("/act", word) for word in "a")
        ask("first")
        tool(prefetch=True)(list)({given})
        print(marks.runtime.journal.ledger.writes)
    """)
    assert printed == "1\n"


def test_a_tool_that_is_given_a_map_of_another_keeps_its_mark(scripts):
    script = scripts.write("""
        from agent_tools import ask
        from lookahead import tool
        from lookahead.core import marks

        @tool(prefetch=True)
        def summarise(items):
            print(len(list(items)), marks.runtime.scope.get().body.is_in_argument)

        summarise(map(ask, "ab"))
    """)
    assert scripts.ahead(script).stdout == "2 False\n"


def test_the_post_of_a_task_beside_the_tool_is_a_side_effect(world):
    holds = {"/page": lambda: world.sent("/act"), "/pair": lambda: len(world.sent("/pair")) % 2 == 0}
    holds["/later"] = lambda: len(world.sent("/act")) > 1
    world.answer = lambda request: request.path in holds and wait_until(holds[request.path]) and None
    printed = world.run("""
        import httpx
        from lookahead.core import marks

        @tool(prefetch=True)
        async def plan(client):
            beside = asyncio.create_task(client.post(URL + "/act"))
            await asyncio.wait_for(asyncio.gather(client.post(URL + "/page")), 200)
            async with asyncio.TaskGroup() as group:
                group.create_task(client.post(URL + "/page"))
            for task in [asyncio.create_task(client.post(URL + "/pair")) for _ in range(2)]:
                await task
            for task in asyncio.as_completed([client.post(URL + "/pair") for _ in range(2)]):
                await task
            others.append(asyncio.create_task(client.post(URL + "/act")))
            await asyncio.create_task(client.post(URL + "/later"))
            return beside

        others = []

        async def main():
            await (await plan(httpx.AsyncClient(trust_env=False)))

        ask("first"), asyncio.run(main())
        print(marks.runtime.journal.ledger.writes)
    """)
    assert printed == "2\n"
