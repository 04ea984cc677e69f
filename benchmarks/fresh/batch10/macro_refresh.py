"""Find help desk macros that are out of date or badly rated, and draft replacements."""

import json
import sqlite3
import sys
from string import Template

from agent_tools import ask, notify, read_file, search, write_file

BRAND = sys.argv[1] if len(sys.argv) > 1 else "parcelbox"

# title, team, uses last quarter, satisfaction out of 5
MACROS = [
    ("Where is my refund", "billing", 1840, 3.1),
    ("Reset two-factor login", "accounts", 1322, 4.4),
    ("Parcel marked as delivered", "shipping", 1275, 2.8),
    ("Change delivery address", "shipping", 960, 4.2),
    ("Charged twice", "billing", 711, 3.9),
    ("Close my account", "accounts", 502, 3.3),
    ("Damaged on arrival", "shipping", 488, 4.1),
    ("Download a VAT invoice", "billing", 230, 4.7),
    ("Merge two accounts", "accounts", 145, 3.6),
    ("Customs charges", "shipping", 120, 4.0),
    ("Pay by cheque", "billing", 3, 4.0),
    ("Legacy app login", "accounts", 0, 0.0),
]
REWRITE = Template("Rewrite the macro '$title' in our voice.\nVoice: $voice\nNow: $body\nPolicy: $policy\nFix: $fix")

db = sqlite3.connect(":memory:")
db.row_factory = sqlite3.Row
db.execute("CREATE TABLE macro (id INTEGER PRIMARY KEY, title, team, uses, csat, status DEFAULT 'ok', draft)")
db.executemany("INSERT INTO macro (title, team, uses, csat) VALUES (?, ?, ?, ?)", MACROS)
db.execute("UPDATE macro SET status = 'retire' WHERE uses < 10")

voice = read_file(f"{BRAND}/tone-of-voice.md")

for row in db.execute("SELECT * FROM macro WHERE status = 'ok' ORDER BY uses DESC").fetchall():
    body = read_file(f"{BRAND}/macros/{row['id']}.txt")
    articles = search(f"{BRAND} help centre {row['title']}", k=3)
    policy = max(articles, key=lambda hit: hit["score"])["snippet"]
    audit = json.loads(
        ask(
            f"Does this macro still agree with the help centre?\nMacro: {body}\nArticle: {policy}",
            '{"current": <pick true=6 false=4>, "problems": <list 1 3>}',
        )
    )
    problems = [] if audit["current"] else audit["problems"]
    if row["csat"] < 3.5:
        comments = read_file(f"{BRAND}/csat/{row['id']}.txt")
        problems += ask(f"What do customers dislike about this reply?\n{body}\n{comments}", "<lines 1 3>").splitlines()
    if not problems:
        print(f"ok       {row['title']}")
        continue

    draft = ask(REWRITE.substitute(title=row["title"], voice=voice, body=body, policy=policy, fix="; ".join(problems)))
    promise = ask(f"Does this promise more than the policy allows?\n{draft}\nPolicy: {policy}", "<pick no=8 yes=2>")
    status = "escalate" if promise == "yes" else "drafted"
    with db:
        db.execute("UPDATE macro SET status = ?, draft = ? WHERE id = ?", (status, draft, row["id"]))
    print(f"{status:8} {row['title']} ({len(problems)} problems)")

for row in db.execute("SELECT id, draft FROM macro WHERE status = 'drafted' ORDER BY id"):
    write_file(f"{BRAND}/drafts/{row['id']}.txt", row["draft"])

teams = [row["team"] for row in db.execute("SELECT DISTINCT team FROM macro WHERE status != 'ok' ORDER BY team")]
for team in teams:
    changes = db.execute("SELECT title, status FROM macro WHERE team = ? AND status != 'ok' ORDER BY id", (team,))
    listing = "\n".join(f"- {title}: {status}" for title, status in changes)
    message = ask(f"Write a short note to the {BRAND} {team} team about these macros:\n{listing}", "<words 25>")
    notify(f"support-{team}", message)
    print(f"\n#{team}\n{message}")

print()
for status, count, uses in db.execute("SELECT status, count(*), sum(uses) FROM macro GROUP BY 1 ORDER BY 1"):
    print(f"{status:9}{count:3} macros {uses:6} uses")
db.close()
