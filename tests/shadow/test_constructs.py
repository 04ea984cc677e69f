"""The shadow finds every independent call in ordinary Python, from wherever its snapshot is taken."""

import math
import re
import shutil
from pathlib import Path

import httpx
import pytest
from support.waves import check_waves


def constructs():
    tables = sorted(Path(__file__).parent.glob("*.txt"))
    for entry in [entry for table in tables for entry in table.read_text().split("\n## ")[1:]]:
        heading, source = entry.split("\n", 1)
        name, *numbers = heading.split()
        waves = [int(number) for number in numbers if number[0] != "+"]
        wasted = sum(int(number) for number in numbers if number[0] == "+")
        yield pytest.param(source, waves, 0, wasted, id=name)
        if len(waves) == 1:
            yield pytest.param(source, [1, 1, 1, waves[0] - 3], 3, wasted, id=f"{name}-late")


@pytest.mark.parametrize(("source", "waves", "snapshot_after", "wasted"), list(constructs()))
def test_construct(scripts, source, waves, snapshot_after, wasted):
    for library in re.findall(r"import (pandas|numpy|tenacity|jinja2)", source):
        pytest.importorskip(library)
    check_waves(scripts, source + "\n", waves, snapshot_after, wasted)


@pytest.mark.parametrize(
    ("source", "waves"),
    [pytest.param(*one.values[:2], id=one.id) for one in constructs() if len(one.values[1]) > 1 and not one.values[2]],
)
def test_trials_and_late_guesses_change_no_output_and_hold_up_no_wave(scripts, source, waves):
    check_waves(scripts, source + "\n", waves, wasted=math.inf, timed=True)


@pytest.mark.parametrize("reading", ["sys.stdin", "iter(input, 'end')"])
def test_lines_that_the_script_has_buffered_from_a_pipe(scripts, reading):
    check_waves(
        scripts, f"import sys\nfor line in {reading}:\n    print(ask(line))\n", [5], stdin="a\nb\nc\nd\ne\nend\n"
    )


def test_a_file_on_standard_input_is_read_ahead(scripts, tmp_path):
    lines = tmp_path / "lines.txt"
    lines.write_text("".join(f"{number:9000}\n" for number in range(6)))
    source = f"import os, sys\nos.dup2(os.open({str(lines)!r}, os.O_RDONLY), 0)\n"
    check_waves(scripts, source + "for line in sys.stdin:\n    print(ask(line.strip()))\n", [6])


CHAINS = {
    "two_requests_in_one_chain": "(prompt | model | StrOutputParser() | (lambda t: {'t': t}) | prompt | model)",
    "functions_as_steps": "(RunnableLambda(lambda v: model.invoke(v['t']).content) | (lambda t: model.invoke(t)))",
}


@pytest.mark.parametrize("chain", CHAINS.values(), ids=CHAINS)
def test_later_steps_of_langchain_chains_overlap(scripts, start_sim, chain):
    pytest.importorskip("langchain_openai")
    sim = scripts.sim = start_sim()
    sim.script(["hold"] * 6)
    script = scripts.write(f"""
        from langchain_core.output_parsers import StrOutputParser
        from langchain_core.prompts import ChatPromptTemplate
        from langchain_core.runnables import RunnableLambda
        from langchain_openai import ChatOpenAI
        model, prompt = ChatOpenAI(model="sim"), ChatPromptTemplate([("user", "About {{t}}")])
        chain = {chain}
        for topic in "abc":
            print(chain.invoke({{"t": topic}}).content)
    """)
    process = scripts.start("run", "--prefetch", "POST */chat/completions", script)
    for asked in (3, 6):
        sim.wait_for(lambda log, asked=asked: len(log) == asked)
        sim.release()
    assert process.wait(60) == 0
    assert len(sim.log()) == 6


def test_an_sdk_is_called_early_before_the_script_has_used_it(scripts, start_sim):
    pytest.importorskip("openai")
    sim = scripts.sim = start_sim()
    sim.script(["hold"], tool="search")
    script = scripts.write("""
        from agent_tools import search
        from openai import OpenAI
        client = OpenAI()
        search("first")
        client.chat.completions.create(model="sim", messages=[{"role": "user", "content": "second"}])
    """)
    process = scripts.start("run", "--prefetch", "POST */chat/completions", script)
    sim.wait_for(lambda log: len(log) == 2)
    sim.release()
    assert process.wait(60) == 0


def test_a_client_library_installed_beside_the_script_is_not_taken_for_its_own_code(scripts):
    shutil.copytree(Path(httpx.__file__).parent, scripts.folder / "httpx")
    (scripts.folder / f"httpx-{httpx.__version__}.dist-info").mkdir()
    source = """
import httpx, os
from lookahead import tool
@tool(prefetch=True)
def post(prompt):
    return httpx.post(os.environ["WAVES"] + "/ask", json=[prompt, None], trust_env=False, timeout=60).json()
print([post(f"q{i}") for i in range(4)])
"""
    check_waves(scripts, source, [4])
