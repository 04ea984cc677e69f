"""Morning cover run for a school: find a teacher for each absent colleague's lesson, and send them a plan."""

import sys
from collections import Counter
from datetime import datetime, timedelta

from agent_tools import ask, notify, read_file, write_file

FIRST_BELL = datetime(2025, 3, 11, 8, 50)
MAX_COVERS = 2
STAFF = {
    "Adeyemi": {"subject": "maths", "free": [1, 3, 4], "this_term": 4},
    "Bianchi": {"subject": "history", "free": [2, 3, 5], "this_term": 1},
    "Clarke": {"subject": "science", "free": [1, 2, 5], "this_term": 6},
    "Dvorak": {"subject": "english", "free": [1, 4, 5], "this_term": 2},
    "Evans": {"subject": "art", "free": [2, 3, 4], "this_term": 3},
    "Farouk": {"subject": "science", "free": [3, 4], "this_term": 0},
}
LESSONS = [
    (1, "9B", "maths"),
    (1, "7A", "english"),
    (2, "11C", "science"),
    (2, "8D", "english"),
    (3, "10A", "maths"),
    (3, "7C", "science"),
    (4, "9A", "science"),
    (4, "11B", "english"),
    (5, "8B", "maths"),
    (5, "10D", "history"),
]


class CoverDesk:
    def __init__(self, school):
        self.school = school
        self.busy = set()
        self.today = Counter()
        self.sheet = []
        self.policy = read_file(f"{school}/cover-policy.txt")

    def candidates(self, period, subject):
        free = [
            name
            for name, person in STAFF.items()
            if period in person["free"] and (name, period) not in self.busy and self.today[name] < MAX_COVERS
        ]
        return sorted(free, key=lambda n: (STAFF[n]["subject"] != subject, STAFF[n]["this_term"] + self.today[n]))

    def is_available(self, name, period):
        diary = read_file(f"{self.school}/diaries/{name}.txt")
        verdict = ask(
            f"Policy: {self.policy}\n{name}'s diary: {diary}\nMay they be asked to cover period {period}?",
            "<pick Yes=3 No=1>. <words 10>",
        )
        return verdict.lower().startswith("yes")

    def cover(self, period, group, subject):
        starts = FIRST_BELL + timedelta(minutes=65 * (period - 1))
        for name in self.candidates(period, subject):
            if self.is_available(name, period):
                self.busy.add((name, period))
                self.today[name] += 1
                break
        else:
            name = "agency"

        scheme = read_file(f"{self.school}/schemes/{subject}/{group}.txt")
        plan = ask(f"Plan a one-hour {subject} cover lesson for {group} from this scheme of work:\n{scheme}")
        if name == "agency" or STAFF[name]["subject"] != subject:
            plan += "\n\nAnswers: " + ask(f"Write an answer sheet for a non-specialist teaching this:\n{plan}")
        path = f"{self.school}/cover/{starts:%Y-%m-%d}-p{period}-{group}.txt"
        write_file(path, plan)
        notify(name.lower(), f"Please cover {group} {subject} at {starts:%H:%M}. The plan is in {path}")
        self.sheet.append(f"{starts:%H:%M}  {group:4}{subject:9}{name}")

    def close(self):
        sheet = "\n".join(self.sheet)
        notice = ask(f"Write today's staff room notice for {self.school}, thanking those on cover.\n{sheet}")
        notify("staff-room", notice)
        print(sheet)
        print(notice)
        print("Covers:", ", ".join(f"{name} {count}" for name, count in self.today.most_common()))
        print("Agency periods:", len(self.sheet) - self.today.total())


if __name__ == "__main__":
    desk = CoverDesk(sys.argv[1] if len(sys.argv) > 1 else "riverside")
    for lesson in LESSONS:
        desk.cover(*lesson)
    desk.close()
