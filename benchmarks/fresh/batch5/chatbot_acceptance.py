"""Test an airline's chatbot against simulated customers and decide whether it can ship."""

import itertools
import json
import statistics
import sys
from string import Template

from agent_tools import ask, notify, read_file, write_file
from roleplay import Speaker, converse

PERSONA = Template("You are a $mood passenger who wants to $goal. Background: $story. Say [bye] when done.")
MOODS = ["patient", "furious", "confused"]
GOALS = ["rebook a flight", "find a lost bag", "get a refund"]
GRADES = '{"helpful": <int 2 5>, "polite": <int 3 5>, "made_things_up": <pick false=7 true=1>}'


def main():
    build = sys.argv[1] if len(sys.argv) > 1 else "demo"
    system = read_file(f"bots/{build}/system.txt")
    results = []
    for case, (mood, goal) in enumerate(itertools.product(MOODS, GOALS)):
        story = ask(f"Invent a backstory for a {mood} passenger who needs to {goal}.", "<words 15>")
        customer = Speaker(PERSONA.substitute(mood=mood, goal=goal, story=story), "<words 12> <pick [more]=2 [bye]>")
        transcript = "\n".join(converse(Speaker(system), customer, turns=4))
        grades = json.loads(ask(f"Grade the assistant.\n{transcript}", GRADES))
        if grades["made_things_up"] or grades["helpful"] < 3:
            write_file(f"bots/{build}/failures/{case}.txt", transcript)
            grades["fix"] = ask(f"What should change in the system prompt?\n{transcript}", "<words 12>")
        results.append(grades)
        print(f"{mood:9}{goal:17}{len(transcript.splitlines())} messages, helpful {grades['helpful']}")

    helpful = statistics.mean(r["helpful"] for r in results)
    ship = helpful >= 3.5 and not any(r["made_things_up"] for r in results)
    fixes = [r["fix"] for r in results if "fix" in r]
    notify("chatbot", f"{build} can ship" if ship else ask(f"Explain why {build} is held. Fixes: {fixes}"))
    print(f"mean {helpful:.2f}, {len(fixes)} fixes suggested, ship: {ship}")


if __name__ == "__main__":
    main()
