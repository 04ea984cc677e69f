"""Keep running minutes of a long meeting, noting action items, and remind each owner at the end."""

import sys
import textwrap
from collections import defaultdict

from agent_tools import ask, notify, read_file, write_file

meeting = sys.argv[1] if len(sys.argv) > 1 else "demo"


def minute_taker():
    """A coroutine: send it a stretch of talk, and get back the minutes so far."""
    minutes = "Nothing yet."
    while True:
        talk = yield minutes
        minutes = ask(f"Minutes so far: {minutes}\nBring them up to date with:\n{talk}", "<words 40>")
        if int(ask(f"Rate the wordiness from 1 to 5: {minutes}", "<int 1 5>")) == 5:
            minutes = ask(f"Tighten: {minutes}", "<words 25>")


def stretches(tapes):
    for tape in range(tapes):
        yield from textwrap.wrap(read_file(f"meetings/{meeting}/tape{tape}.txt"), 250)


taker = minute_taker()
minutes = next(taker)
actions = defaultdict(list)
for talk in stretches(4):
    minutes = taker.send(talk)
    item = ask(f"Context: {minutes}\nWho took on what?\n{talk}", "<pick ada=2 raj=2 lin=1 nobody=4>: <words 6>")
    owner, _, task = item.partition(": ")
    if owner != "nobody":
        actions[owner].append(task)
taker.close()

write_file(f"meetings/{meeting}/minutes.txt", textwrap.fill(minutes))
for owner, tasks in sorted(actions.items()):
    notify(owner, ask(f"Remind {owner} of: {'; '.join(tasks)}", "<words 20>"))
    print(owner, len(tasks), tasks[0])
print(textwrap.shorten(minutes, 90))
