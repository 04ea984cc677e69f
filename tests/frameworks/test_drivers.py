"""Loops on real agent frameworks give what they give under Python, and each step of all their inputs overlaps.

The drivers are those of benchmarks/frameworks. `scripts/test` installs their packages if FRAMEWORKS is set, as in CI.
"""

import importlib
import os
from pathlib import Path

import pytest

HERE = Path(__file__).parents[2] / "benchmarks/frameworks"
INPUTS = 4
DRIVERS = """
    common/agents_sdk_await common/bedrock_converse common/dspy_module common/genai_text
    common/instructor_extract common/langchain_agent_await common/langchain_agent_effects common/langchain_agent_memory
    common/litellm_await common/llamaindex_query common/openai_responses_previous common/pydantic_ai_sync
    more/agno_agent more/autogen_agent more/haystack_agent more/microsoft_agent more/smolagents_code more/strands_agent
""".split()
OTHER_WAVES = {"common/llamaindex_query": [1, INPUTS, INPUTS]}


@pytest.mark.parametrize("name", DRIVERS)
def test_a_driver_overlaps_and_equals_python(name, monkeypatch):
    monkeypatch.syspath_prepend(HERE)
    runner, driver = importlib.import_module("run"), HERE / f"{name}.py"
    if not (os.environ.get("FRAMEWORKS") or runner.python_of(driver.parent.name).exists()):
        pytest.skip("run `FRAMEWORKS=1 scripts/test` to install the frameworks")
    plain = runner.timed(driver, 0, INPUTS=str(INPUTS))
    assert plain.outcome[0] == 0, plain.stderr
    with runner.Mock(waves=OTHER_WAVES.get(name, [INPUTS] * int(runner.stated(driver, "chain")))) as mock:
        ahead = runner.run(driver, mock, runner.LOOKAHEAD, INPUTS=str(INPUTS))
    assert ahead.outcome == plain.outcome, ahead.stderr
    assert (mock.stalled, ahead.calls) == (None, plain.calls)
