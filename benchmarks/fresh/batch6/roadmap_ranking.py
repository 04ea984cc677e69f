"""Order feature requests by pairwise comparison and fill the next quarter from the top."""

import functools
import json
import re
import sys

from agent_tools import ask, notify, read_file, write_file

PRODUCT = sys.argv[1] if len(sys.argv) > 1 else "demo"
CAPACITY_WEEKS = 26
strategy = read_file(f"{PRODUCT}/strategy.md")
comparisons = []


def load_json(text):
    fenced = re.search(r"```(?:json)?\s*(.*?)```", text, re.DOTALL)
    try:
        return json.loads(fenced[1] if fenced else text)
    except json.JSONDecodeError:
        return {}


def pitch(number):
    thread = read_file(f"{PRODUCT}/requests/{number}.md")
    reply = ask(f"Pitch and size this.\n{thread}", '```json\n{"pitch": "<words 14>", "weeks": <pick 2 3 5 8 TBD>}\n```')
    return {"id": number, "pitch": thread[:160], "weeks": 8} | load_json(reply)


def compare(a, b):
    winner = ask(f"{strategy}\nWhich matters more?\nA: {a['pitch']}\nB: {b['pitch']}", "<pick A B>")
    comparisons.append((a["id"], b["id"], winner))
    return -1 if winner == "A" else 1


def main():
    ranked = sorted(map(pitch, range(310, 321)), key=functools.cmp_to_key(compare))
    weeks_left, planned = CAPACITY_WEEKS, []
    for request in ranked:
        if request["weeks"] > weeks_left:
            notify("feedback", ask(f"Say kindly that this must wait: {request['pitch']}", "<words 20>"))
            continue
        weeks_left -= request["weeks"]
        planned.append(request["id"])
        write_file(f"{PRODUCT}/specs/{request['id']}.md", ask(f"Draft a one-page spec for {request}", "<words 60>"))
    print("order:", [request["id"] for request in ranked], f"after {len(comparisons)} comparisons")
    print("planned:", planned, f"with {weeks_left} weeks spare")


if __name__ == "__main__":
    main()
