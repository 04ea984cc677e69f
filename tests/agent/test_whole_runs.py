"""Program order and condensed streams, with real scripts, shadows and servers."""

from support.mock_provider import SSE, MockProvider, events

STREAMS = """
def pieces(prompt):
    return [json.loads(line[6:])["delta"] for line in ask(prompt).splitlines() if '"delta"' in line]

ask("first")
for number in range(4):
    got = pieces(f"stream {number}")
    print(len(got), ask(f"then {number} {%s}"))
"""


def test_the_second_steps_of_near_items_go_before_the_first_steps_of_far_ones(scripts):
    source = 'ask("first")\nfor number in range(100):\n    ask(f"then {number} " + ask(f"item {number}"))'
    with MockProvider(scripts) as provider:
        provider.answer = lambda asked: {"choices": [{"finish_reason": "stop"}]}
        provider.awaits = lambda: sum(prompt.startswith("then") for prompt in provider.prompts()) >= 5
        assert provider.run(source).code == 0
    early = [asked.prompt for asked in provider.log if asked.is_early and asked.prompt.startswith("item")]
    assert 5 <= max(int(prompt.split()[1]) for prompt in early) <= 40
    assert len(provider.prompts()) == 200


def run_streams(scripts, quoted, awaited):
    """Run a loop whose second prompts quote something of a stream. The first call ends once `awaited` is asked."""
    stream = events(*({"delta": letter} for letter in "abcdef"), {"choices": [{"finish_reason": "stop"}]}, "[DONE]")
    with MockProvider(scripts) as provider:
        provider.answer = lambda asked: asked.reply(stream, kind=SSE) if "stream" in asked.prompt else {}
        provider.awaits = lambda: awaited in provider.prompts()
        run = provider.run(STREAMS % quoted)
    assert (run.code, run.stdout) == (0, "6 {}\n" * 4), run.stderr
    return sorted(prompt for prompt in provider.prompts() if prompt.startswith("then"))


def test_the_shadow_makes_the_same_text_of_a_condensed_stream(scripts):
    assert run_streams(scripts, "''.join(got)", "then 3 abcdef") == [f"then {number} abcdef" for number in range(4)]


def test_a_script_that_counts_events_misleads_only_its_shadow(scripts):
    prompts = run_streams(scripts, "len(got)", "then 3 1")
    assert [prompt for prompt in prompts if prompt.endswith("6")] == [f"then {number} 6" for number in range(4)]
    assert len(prompts) <= 8
