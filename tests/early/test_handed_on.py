"""The shadow sends no side effect: not what a tool returns or hands on, nor what only looks like a model call."""

import pytest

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
    world.same(f"sys.path.append({str(library)!r})\nimport httpx; httpx.Client()" + WORK + HANDED_ON[case])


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
