"""Calls that a script hands to threads or to an event loop are found early too, with the real libraries."""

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
if not runtime.shadowed:
    runtime.link.wait(lambda: runtime.link.snapshot)
"""


def run(scripts, sim, name, before, waves):
    setup, pair = PAIRS[name]
    pytest.importorskip("langchain_openai")
    sim.script(["hold"] * waves[-1])
    script = scripts.write(f"{SETUP}{setup}{BOTH}{before}\nfor topic in 'abcd':\n    print({pair})\n")
    process = scripts.start("run", "--prefetch", "POST */chat/completions", script)
    for asked in waves:
        sim.wait_for(lambda log, asked=asked: len(log) == asked)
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
