"""Review appeals against removed posts, keeping each account's strike count up to date."""

import sys
from collections import Counter
from dataclasses import dataclass
from enum import StrEnum, auto

from agent_tools import ask, notify, read_file, search


class Ruling(StrEnum):
    RESTORE = auto()
    LABEL = auto()
    UPHOLD = auto()
    ESCALATE = auto()


@dataclass(frozen=True)
class Appeal:
    id: int
    account: str


class Desk:
    def __init__(self, forum):
        self.forum = forum
        self.policy = read_file(f"{forum}/policy.md")
        self.strikes = Counter()
        self.rulings = {}

    def review(self, appeal):
        post = read_file(f"{self.forum}/appeals/{appeal.id}.txt")
        answer = ask(
            f"{self.policy}\nRule on this appeal and give your confidence.\n{post}",
            "<pick restore=3 label=2 uphold=4 escalate=1> <int 45 99>",
        )
        word, confidence = answer.split()
        match Ruling(word), int(confidence):
            case Ruling.ESCALATE, _:
                notify("trust-and-safety", ask(f"Brief a human reviewer.\n{post}", "<words 25>"))
                return Ruling.ESCALATE
            case Ruling.UPHOLD, sure if sure < 70:
                precedents = [hit["snippet"] for hit in search(f"appeal precedent {post[:60]}", k=3)]
                return Ruling(ask(f"Reconsider in light of {precedents}\n{post}", "<pick restore label uphold>"))
            case ruling, _:
                return ruling

    def handle(self, appeal):
        ruling = self.rulings[appeal.id] = self.review(appeal)
        if ruling is Ruling.ESCALATE:
            return
        if ruling is Ruling.UPHOLD:
            self.strikes[appeal.account] += 1
        strikes = self.strikes[appeal.account]
        message = ask(f"Tell a {self.forum} user that appeal {appeal.id} ended in '{ruling}'. Strikes: {strikes}.")
        notify(appeal.account, message)
        if ruling is Ruling.UPHOLD and strikes == 2:
            notify("enforcement", f"Suspend {appeal.account} for a week")


if __name__ == "__main__":
    desk = Desk(sys.argv[1] if len(sys.argv) > 1 else "demo")
    for number in range(700, 716):
        desk.handle(Appeal(number, f"user{number * 7 % 6}"))
    for kind in Ruling:
        print(kind, [number for number, ruling in desk.rulings.items() if ruling is kind])
    print("strikes:", dict(sorted(desk.strikes.items())))
