"""Calls that a script hands to threads or to an event loop are found early too, with the real libraries."""

import os
import signal

import pytest

SETUP = """
import asyncio
from concurrent.futures import ThreadPoolExecutor
from agent_tools import ask
from lookahead import tool
"""
LANGCHAIN = """
from langchain_core.output_parsers import StrOutputParser
from langchain_core.prompts import ChatPromptTemplate
from langchain_core.runnables import RunnableParallel
from langchain_openai import ChatOpenAI
model = ChatOpenAI(model="sim")
def chain(text):
    return ChatPromptTemplate([("user", text)]) | model | StrOutputParser()
"""
OPENAI = """
from openai import AsyncOpenAI
async def chat(text):
    async with AsyncOpenAI() as client:
        reply = await client.chat.completions.create(model="sim", messages=[{"role": "user", "content": text}])
    return reply.choices[0].message.content
"""
PAIRS = {
    "batch": (LANGCHAIN, 'chain("About {t}").batch([{"t": topic + "1"}, {"t": topic + "2"}])'),
    "parallel_steps": (LANGCHAIN, 'RunnableParallel(a=chain("For {t}"), b=chain("Against {t}")).invoke({"t": topic})'),
    "abatch": (LANGCHAIN, 'asyncio.run(chain("About {t}").abatch([{"t": topic + "1"}, {"t": topic + "2"}]))'),
    "async_sdk": (OPENAI, "asyncio.run(both(topic))"),
    "async_tool": (OPENAI + "chat = tool(prefetch=True)(chat)", "asyncio.run(both(topic))"),
    "lasting_pool": ("pool = ThreadPoolExecutor(2)", 'list(pool.map(ask, [topic + "1", topic + "2"]))'),
}
BOTH = """
async def both(topic):
    return await asyncio.gather(chat(topic + "1"), chat(topic + "2"))
"""
FIRST_PAIR = """
from lookahead.core import marks
runtime, topic = marks.runtime, "first"
{}
if not runtime.liaison.shadowed:
    runtime.link.wait(lambda: runtime.link.snapshot)
"""


def run(scripts, sim, name, before, waves):
    setup, pair = PAIRS[name]
    pytest.importorskip("langchain_openai")
    sim.script(["hold"] * waves[-1])
    script = scripts.write(f"{SETUP}{setup}{BOTH}{before}\nfor topic in 'abcd':\n    print({pair})\n")
    process = scripts.start("run", "--prefetch", "POST */chat/completions", script)
    for asked in waves:  # If one call of a first pair is sent well before the other, the shadow starts with that.
        sim.wait_for(lambda log, asked=asked: len(log) >= asked)
        sim.release()
    assert process.wait(60) == 0
    assert len(sim.log()) == waves[-1]


@pytest.mark.parametrize("name", PAIRS)
def test_pairs_of_calls_after_a_plain_one_all_overlap(scripts, start_sim, name):
    sim = scripts.sim = start_sim()
    run(scripts, sim, name, 'ask("first")', [9])


@pytest.mark.parametrize("name", PAIRS)
def test_with_no_plain_call_all_overlap_from_the_second_pair(scripts, start_sim, name):
    sim = scripts.sim = start_sim()
    run(scripts, sim, name, FIRST_PAIR.format(PAIRS[name][1]), [2, 10])


ONE_TASK = {
    "await": "for i in range(4):\n        print(await chat(await chat(f'q{i}')))",
    "async_for_over_prompts": "async for text in prompts():\n        print(await chat(await chat(text)))",
    "async_for_over_replies": "async for text in replies():\n        print(await chat(text))",
    "async_comprehension": "print([await chat(text) async for text in replies()])",
    "marked": "for i in range(4):\n        print(await marked(await marked(f'q{i}')))",
    "streams": "for i in range(4):\n        print(await streamed(await streamed(f'q{i}')))",
}
ASYNC_PARTS = """
marked, client = tool(prefetch=True)(chat), AsyncOpenAI()
async def prompts():
    for i in range(4):
        yield f"q{i}"
async def replies():
    for i in range(4):
        yield await chat(f"q{i}")
@tool(prefetch=True)
async def pieces(text):
    messages = [{"role": "user", "content": text}]
    async for chunk in await client.chat.completions.create(model="sim", messages=messages, stream=True):
        yield chunk.choices[0].delta.content or ""
async def streamed(text):
    return "".join([piece async for piece in pieces(text)])
"""


@pytest.mark.parametrize("loop", ONE_TASK.values(), ids=ONE_TASK)
def test_calls_that_one_task_awaits_in_turn_overlap_from_the_first(scripts, start_sim, loop):
    pytest.importorskip("openai")
    sim = scripts.sim = start_sim()
    script = scripts.write(f"{SETUP}{OPENAI}{ASYNC_PARTS}async def main():\n    {loop}\nasyncio.run(main())\n")
    plain = scripts.plain(script)
    sim.script(["hold"] * 8)
    process = scripts.start("run", "--prefetch", "POST */chat/completions", script)
    for asked in (12, 16):
        sim.wait_for(lambda log, asked=asked: len(log) == asked)
        sim.release()
    assert process.communicate(timeout=60)[0] == plain.stdout
    assert len(sim.log()) == 16


def test_a_task_that_is_late_with_its_call_does_not_stop_the_shadow(scripts, start_sim):
    sim = scripts.sim = start_sim()
    sim.script(["hold"] * 6)
    source = """
async def late(text):
    await gate.wait()
    return await chat(text)
async def main():
    await asyncio.gather(late("late"), then_open(chat("first")))
    for n in range(4):
        print(await chat(str(n)))
async def then_open(call):
    await call
    gate.set()
gate = asyncio.Event()
asyncio.run(main())
"""
    process = scripts.start("run", "--prefetch", "POST */chat/completions", scripts.write(SETUP + OPENAI + source))
    sim.wait_for(lambda log: len(log) == 6)
    sim.release()
    assert process.wait(60) == 0 and len(sim.log()) == 6


def test_a_resume_with_a_rotated_key_sends_no_replayed_task_again_and_overlaps_later_calls(scripts, start_sim):
    sim = scripts.sim = start_sim(latency={"ask": 1.5})
    source = """
async def shown(text):
    await chat(text)
    print(text, flush=True)
async def main():
    await asyncio.gather(shown("a"), shown("b"), shown("c"))
    await chat("next")
    for n in range(3):
        await chat(f"later {n}")
asyncio.run(main())
"""
    command = "run", "--prefetch", "POST */chat/completions", "--run-id", "r", scripts.write(SETUP + OPENAI + source)
    sim.script(["hold"], run="old")
    first = scripts.start(*command, run="old")
    (cut,) = {"a", "b", "c"} - {first.stdout.readline().strip() for _ in range(2)}
    os.killpg(first.pid, signal.SIGKILL)
    first.communicate()
    sim.script(["hold"] * 3, match="later", run="new")
    resumed = scripts.start(*command, run="new")
    sim.wait_for(lambda log: len(log) >= 5, "new")
    sim.release()
    assert resumed.wait(60) == 0
    asked = sorted(entry["args"]["prompt"] for entry in sim.log("new"))
    assert asked == [cut, "later 0", "later 1", "later 2", "next"]
