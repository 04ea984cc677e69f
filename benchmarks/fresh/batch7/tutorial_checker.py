"""Run every snippet in a set of tutorials, each tutorial in a clean environment, and mend the broken ones."""

import json
import shlex
import sys
import time
from contextlib import contextmanager, suppress

from agent_tools import ask, notify, read_file, sandbox, search, write_file

SITE = sys.argv[1] if len(sys.argv) > 1 else "demo"
PAGES = ["quickstart", "auth", "pagination", "webhooks", "uploads", "testing"]
durations = {}


@contextmanager
def environment(page):
    name = f"{SITE}-{page}"
    started = time.monotonic()
    sandbox(f"envctl create {name}")
    try:
        yield lambda code: sandbox(f"envctl exec {name} python -c {shlex.quote(code)}")
    finally:
        sandbox(f"envctl remove {name}")
        durations[page] = time.monotonic() - started


def snippets_in(text):
    answer = ask(f"Return the code blocks as a JSON list.\n{text}", "<list 2 4><pick .=1 ;=1>")
    with suppress(json.JSONDecodeError):
        return json.JSONDecoder().raw_decode(answer)[0]
    return answer.splitlines()


def check(page):
    path = f"{SITE}/docs/{page}.md"
    text = read_file(path)
    fixes = {}
    with environment(page) as run:
        for position, code in enumerate(snippets_in(text), 1):
            result = run(code)
            if not result["exit_code"]:
                continue
            changelog = search(f"{SITE} changelog {result['stdout'][:50]}", k=2)
            fixed = ask(f"Update the snippet.\n{code}\n{result['stdout']}\n{changelog[0]['snippet']}", "<words 8>")
            if run(fixed)["exit_code"]:
                notify("docs", f"{path}: snippet {position} is broken")
                return f"broken at snippet {position}"  # later snippets build on this one
            fixes[code] = fixed
    if not fixes:
        return "ok"
    write_file(path, ask(f"Apply {json.dumps(fixes)} and adjust the prose.\n{text}", "<words 60>"))
    return f"mended {len(fixes)}"


if __name__ == "__main__":
    report = {page: check(page) for page in PAGES}
    if any(status.startswith("mended") for status in report.values()):
        notify("docs", ask(f"Describe this documentation pull request: {report}", "<words 25>"))
    print(json.dumps(report, indent=2))
    print(len(durations), "environments cleaned up")
