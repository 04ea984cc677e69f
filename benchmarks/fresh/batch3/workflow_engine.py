"""Run a small declarative workflow that prepares an onboarding pack for each new hire."""

import shlex
import sys
from collections import ChainMap

from agent_tools import ask, notify, read_file, search, write_file

WORKFLOW = """
read cv "{cohort}/cv/{name}.txt"
choose level "How senior is this {role}? {cv}" junior senior
find guides "{role} onboarding guide"
ask plan "Plan 30 days for a {level} {role}. Guides: {guides}"
when level junior ask buddy "Describe the ideal mentor for: {cv}"
ask welcome "Introduce {name} to the team: {cv}"
save "{cohort}/packs/{name}.md" "{plan} {buddy}"
post general "{welcome}"
"""
HIRES = {"noor": "designer", "pavel": "engineer", "quinn": "recruiter", "rosa": "engineer", "sven": "analyst"}


def execute(step, env):
    match step:
        case ["when", variable, value, *rest]:
            if env[variable] == value:
                execute(rest, env)
        case ["read", into, path]:
            env[into] = read_file(path.format_map(env))
        case ["find", into, query]:
            env[into] = ", ".join(hit["title"] for hit in search(query.format_map(env), k=3))
        case ["ask", into, prompt]:
            env[into] = ask(prompt.format_map(env), "<words 20>")
        case ["choose", into, prompt, *options]:
            env[into] = ask(prompt.format_map(env), f"<pick {' '.join(options)}>")
        case ["save", path, text]:
            write_file(path.format_map(env), text.format_map(env))
        case ["post", channel, text]:
            notify(channel, text.format_map(env))
        case _:
            raise SyntaxError(f"unknown step: {step}")


if __name__ == "__main__":
    defaults = ChainMap({"cohort": sys.argv[1] if len(sys.argv) > 1 else "demo", "buddy": ""})
    steps = [shlex.split(line) for line in WORKFLOW.strip().splitlines()]
    for name, role in HIRES.items():
        env = defaults.new_child({"name": name, "role": role})
        for step in steps:
            execute(step, env)
        print(name, env["level"], env["plan"][:47])
