"""Tag accepted talks, fit them into rooms and slots without clashes, and tell the speakers."""

import itertools
import sqlite3
import sys
from datetime import datetime, timedelta

from agent_tools import ask, notify, read_file

event = sys.argv[1] if len(sys.argv) > 1 else "demo"
ROOMS = {"Hall": 400, "Studio": 220, "Loft": 120}
SLOTS = [f"{datetime(2026, 6, 4, 9) + timedelta(minutes=50 * i):%H:%M}" for i in range(5)]

db = sqlite3.connect(":memory:")
db.row_factory = sqlite3.Row
db.execute("create table talks (id integer primary key, abstract, track, audience int, slot, room)")

for talk_id in range(1, 14):
    abstract = read_file(f"{event}/talks/{talk_id}.md")
    track, audience = ask(f"Track and likely audience?\n{abstract}", "<pick web data ops lang>|<int 40 300>").split("|")
    db.execute("insert into talks values (?, ?, ?, ?, null, null)", (talk_id, abstract, track, audience))


def clashes(talk, slot):
    rivals = db.execute("select abstract from talks where slot = ? and track = ?", (slot, talk["track"])).fetchall()
    return any(
        ask(f"Would the same people want both?\n{talk['abstract']}\n{rival['abstract']}", "<pick yes=2 no=1>") == "yes"
        for rival in rivals
    )


for talk in db.execute("select * from talks order by audience desc, id").fetchall():
    ruled_out = set()
    for slot, room in itertools.product(SLOTS, reversed(ROOMS)):
        if slot in ruled_out or ROOMS[room] < talk["audience"]:
            continue
        if db.execute("select 1 from talks where slot = ? and room = ?", (slot, room)).fetchone():
            continue
        if clashes(talk, slot):
            ruled_out.add(slot)
            continue
        db.execute("update talks set slot = ?, room = ? where id = ?", (slot, room, talk["id"]))
        break

for talk in db.execute("select * from talks order by slot, room"):
    where = f"{talk['slot']} in the {talk['room']}" if talk["slot"] else "the reserve list"
    letter = ask(f"Tell the speaker they have {where}.\n{talk['abstract'][:120]}", "<words 25>")
    notify(f"speaker-{talk['id']}", letter)
    print(f"talk {talk['id']:2} ({talk['track']}): {where}")
db.close()
