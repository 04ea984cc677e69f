"""Turn a morning's emails into commands and carry each out through a registry of handlers."""

import json
import sys

from agent_tools import ask, notify, read_file, search, write_file

COMMAND = '{"action": "<pick reply=4 schedule=2 lookup=2 archive=3 sing=1>", "subject": "<words 4>", "day": <int 1 5>}'


class Assistant:
    def __init__(self, user):
        self.user = user
        self.calendar = {}
        self.done = []

    def handle(self, number):
        mail = read_file(f"mail/{self.user}/{number}.eml")
        command = json.loads(ask(f"What should be done with this email?\n{mail}", COMMAND))
        handler = getattr(self, "do_" + command.pop("action"), self.unknown)
        self.done.append((number, handler(mail, **command)))

    def do_reply(self, mail, subject, **_):
        draft = ask(f"Draft a reply about {subject}.\n{mail}", "<words 30>")
        write_file(f"drafts/{self.user}/{subject.split()[0]}.eml", draft)
        return "drafted"

    def do_schedule(self, mail, subject, day):
        if day in self.calendar:
            notify(self.user, ask(f"Decline politely; day {day} is taken by {self.calendar[day]}.\n{mail}"))
            return "declined"
        self.calendar[day] = subject
        return f"booked day {day}"

    def do_lookup(self, mail, subject, **_):
        facts = " ".join(hit["snippet"] for hit in search(subject, k=2))
        return "answer: " + ask(f"Answer from these facts: {facts}\n{mail}", "<words 6>")

    def do_archive(self, mail, **_):
        return "archived"

    def unknown(self, mail, **_):
        return "left in the inbox"

    def __iter__(self):
        return (f"#{number}: {outcome}" for number, outcome in self.done)


if __name__ == "__main__":
    assistant = Assistant(sys.argv[1] if len(sys.argv) > 1 else "demo")
    for number in range(1, 17):
        assistant.handle(number)
    print(*assistant, sep="\n")
    notify(assistant.user, ask("Brief me on this morning:\n" + "\n".join(assistant)))
