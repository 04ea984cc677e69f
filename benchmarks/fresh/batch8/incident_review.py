"""Assemble a draft post-incident review from service logs, deploy notes and the on-call chat."""

import sys
from itertools import groupby
from operator import itemgetter

from agent_tools import ask, notify, read_file, search, write_file

SERVICES = ("gateway", "checkout", "payments", "inventory", "sessions", "queue", "postgres")
WINDOWS = ("13:00", "13:30", "14:00")
SECTIONS = ("Summary", "Customer impact", "What went well", "What went badly", "Action items")


def scan(incident, service, window):
    logs = read_file(f"incidents/{incident}/{service}/{window}.log")
    answer = ask(f"Anything abnormal in {service} from {window}?\n{logs}", "<pick normal=5 abnormal=4> | <words 12>")
    state, _, note = answer.partition(" | ")
    return {"service": service, "window": window, "abnormal": state == "abnormal", "note": note}


def weigh(hypothesis, timeline):
    similar = "\n".join(hit["snippet"] for hit in search(f"postmortem {hypothesis}", k=2))
    return int(ask(f"Likelihood, 0-100, of: {hypothesis}\n{timeline}\nPast incidents:\n{similar}", "<int 0 100>"))


def main(incident="inc-2291"):
    chat = read_file(f"incidents/{incident}/chat.txt")
    response = ask(f"Summarise what the responders did.\n{chat}")
    deploys = read_file(f"incidents/{incident}/deploys.txt")
    changes = ask(f"Which of these deploys look risky?\n{deploys}", "<words 20>")

    observations = [scan(incident, service, window) for window in WINDOWS for service in SERVICES]
    events = filter(itemgetter("abnormal"), observations)
    timeline = "\n".join(
        f"{window}: " + "; ".join(f"{e['service']} {e['note']}" for e in group)
        for window, group in groupby(events, key=itemgetter("window"))
    )
    if not timeline:
        print("nothing abnormal in the logs")
        return 0

    hypotheses = ask(f"List possible root causes.\n{timeline}\nDeploys: {changes}", "<lines 4 5>").splitlines()
    cause = max(hypotheses, key=lambda hypothesis: weigh(hypothesis, timeline))

    facts = f"Cause: {cause}\nTimeline:\n{timeline}\nResponse: {response}"
    document = f"# {incident}\n\n{timeline}\n"
    for section in SECTIONS:
        document += f"\n## {section}\n" + ask(f"Write the blameless '{section}' section.\n{facts}", "<words 35>") + "\n"
    write_file(f"incidents/{incident}/review.md", document)
    notify("sre", f"Draft review for {incident} is ready. Likely cause: {cause}")
    print(document)
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:2]))
