"""Seeded scripts that put side effects behind lazy arguments, generators, tasks and pools send what Python does."""

import random
import textwrap

import pytest

HEAD = """
import contextlib, itertools, httpx
from concurrent.futures import ThreadPoolExecutor

httpx.Client()

def act(name):
    return http("/act", name)

async def act_later(name):
    return act(name)

class Rows:
    def __init__(self, names):
        self.names = names

    def __iter__(self):
        for name in self.names:
            yield act(name)

def plain(names):
    yield from map(act, names)

claim = tool(plain)

@contextlib.contextmanager
@tool
def session(name):
    try:
        yield act(name + " opens")
    finally:
        act(name + " closes")

@tool(prefetch=True)
def given(prompt, items):
    return ask(prompt), look("/page", list(items))

@tool(prefetch=True)
def streams(prompt, items):
    yield ask(prompt)
    yield from items

@tool(prefetch=True)
def claims(prompt, names):
    return [(item, ask(prompt)) for item in claim(names)]

@tool(prefetch=True)
def inside(prompt, name):
    with session(name):
        return ask(prompt)

@tool(prefetch=True)
def returns(prompt, names):
    ask(prompt)
    return (act(name) for name in names)

@tool(prefetch=True)
def pooled(prompt, names):
    ask(prompt)
    with ThreadPoolExecutor() as pool:
        return list(pool.map(act, names))

@tool(prefetch=True)
async def leaves(prompt, make):
    answer = ask(prompt)
    asyncio.ensure_future(make())
    return answer

async def to_the_end(work):
    value = await work
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
    return value
"""
LAZY = [
    "map(act, NAMES)",
    "filter(act, NAMES)",
    "(act(name) for name in NAMES)",
    "Rows(NAMES)",
    "plain(NAMES)",
    "claim(NAMES)",
    "enumerate(LAZY)",
    "itertools.chain('x', LAZY)",
    "map(str, LAZY)",
    "streams('more', LAZY)",
    "returns('more', NAMES)",
]
AWAITABLE = [
    "act_later(NAME)",
    "asyncio.to_thread(act, NAME)",
    "httpx.AsyncClient(trust_env=False).post(URL + '/act', json=NAME)",
    "asyncio.wait_for(AWAITABLE, 200)",
    "asyncio.gather(AWAITABLE)",
]
CALL = [
    "given(PROMPT, LAZY)",
    "given(PROMPT, items=LAZY)",
    "list(streams(PROMPT, LAZY))",
    "claims(PROMPT, NAMES)",
    "inside(PROMPT, NAME)",
    "list(returns(PROMPT, NAMES))",
    "pooled(PROMPT, NAMES)",
    "asyncio.run(to_the_end(leaves(PROMPT, lambda: AWAITABLE)))",
    "tool(prefetch=True)(lambda: CALL)()",
]


def script_for(seed):
    """Its snapshot is taken inside the first statement, and some of the others are on branches that are not taken."""
    draw, statements = random.Random(seed), []
    for number in range(6):
        text = "print(CALL)" if number else f"print({CALL[seed % len(CALL)]})"
        for hole, forms in ("CALL", CALL), ("LAZY", LAZY), ("AWAITABLE", AWAITABLE):
            while hole in text:
                text = text.replace(hole, draw.choice(forms))
        text = text.replace("PROMPT", repr(f"prompt {number}" if number else "first"))
        text = text.replace("NAMES", repr([f"{number}a", f"{number}b"])).replace("NAME", repr(f"{number}c"))
        if number and draw.random() < 0.5:
            text = f"if ask('doubt {number}') {draw.choice(['==', '!='])} 'never':\n{textwrap.indent(text, '    ')}"
        statements.append(text)
    return HEAD + "\n".join(statements)


@pytest.mark.parametrize("seed", range(len(CALL)))
def test_the_side_effects_are_pythons(world, seed):
    world.same(script_for(seed))
    assert world.sent("/act")
