"""Cluster a day's error messages as they stream past, and open one issue for each big cluster."""

import heapq
import sys
from itertools import islice

from agent_tools import ask, notify, read_file, search


def stream(app):
    hour = 0
    while hour < 24:
        words = read_file(f"logs/{app}/{hour:02}.log").split()
        for start in range(0, len(words), 20):
            yield hour, " ".join(words[start : start + 20])
        hour += 1


class Clusters:
    def __init__(self):
        self._members = {}

    def __len__(self):
        return len(self._members)

    def __iter__(self):
        return iter(self._members.items())

    def add(self, hour, message):
        labels = list(self._members)
        number = 0
        if labels:
            menu = "\n".join(f"{i}: {label}" for i, label in enumerate(labels, start=1))
            number = int(ask(f"Which known error is this (0 for none)?\n{menu}\n\n{message}", f"<int 0 {len(labels)}>"))
        label = labels[number - 1] if number else ask(f"Name this error.\n{message}", "<words 3>")
        self._members.setdefault(label, []).append((hour, message))


def report(label, members):
    known = search(f"issue tracker {label}", k=1)[0]
    if known["score"] > 0.75:
        notify("issues", f"{known['url']}: seen {len(members)} more times")
        return "known"
    examples = "\n".join(message for _, message in members[:3])
    notify("issues", ask(f"Write a bug report for {label}, first seen at {members[0][0]}:00.\n{examples}"))
    return "new"


if __name__ == "__main__":
    app = sys.argv[1] if len(sys.argv) > 1 else "demo"
    clusters = Clusters()
    for hour, message in islice(stream(app), 30):
        clusters.add(hour, message)
    for label, members in heapq.nlargest(4, clusters, key=lambda pair: len(pair[1])):
        print(f"{len(members):3} {label} ({report(label, members)})")
    print(len(clusters), "clusters")
