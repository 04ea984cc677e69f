"""Generate customer and agent dialogues for fine-tuning, keeping those that a grader accepts."""

import argparse
import functools
import hashlib
import itertools
import json
import time

import httpx
from agent_tools import ask

MOODS = ["patient", "rushed", "confused"]
PROBLEMS = ["a missed connection", "a lost bag", "a name misspelt on a ticket", "a refund that never came"]


def retry(times):
    def decorate(function):
        @functools.wraps(function)
        def wrapper(*args, **kwargs):
            for attempt in range(times):
                try:
                    return function(*args, **kwargs)
                except httpx.HTTPError:
                    if attempt == times - 1:
                        raise
                    time.sleep(0.2 * 2**attempt)

        return wrapper

    return decorate


@retry(times=3)
def complete(system, messages, reply):
    transcript = "\n".join(f"{m['role']}: {m['content']}" for m in messages)
    return ask(f"{system}\n\n{transcript}", reply)


def role_play(brand, mood, problem, max_turns):
    messages = []
    for _ in range(max_turns):
        said = complete(f"You are a {mood} {brand} passenger with {problem}.", messages, "<words 15>")
        messages.append({"role": "user", "content": said})
        answer = complete(
            f"You work for {brand}. End with OPEN or SOLVED.", messages, "<words 20> <pick OPEN=2 SOLVED>"
        )
        content, state = answer.rsplit(" ", 1)
        messages.append({"role": "assistant", "content": content})
        if state == "SOLVED":
            break
    return messages


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("brand", nargs="?", default="Skylark")
    parser.add_argument("--max-turns", type=int, default=4)
    parser.add_argument("--min-grade", type=int, default=5)
    parser.add_argument("--out", default="dialogues.jsonl")
    args = parser.parse_args()

    scenarios = list(itertools.product(MOODS, PROBLEMS))
    kept = 0
    with open(args.out, "w") as out:
        for number, (mood, problem) in enumerate(scenarios, 1):
            messages = role_play(args.brand, mood, problem, args.max_turns)
            grade = int(complete("Grade this dialogue's realism from 1 to 10.", messages, "<int 2 10>"))
            key = hashlib.sha1(json.dumps(messages).encode()).hexdigest()[:8]
            print(f"[{number}/{len(scenarios)}] {key} {len(messages)} messages, grade {grade}", flush=True)
            if grade >= args.min_grade:
                out.write(json.dumps({"id": key, "messages": messages}) + "\n")
                kept += 1
    print(f"kept {kept} in {args.out}")


if __name__ == "__main__":
    main()
