"""Play a round-robin tasting between new dishes, keeping results in SQLite and ratings by Elo."""

import itertools as it
import sqlite3
import sys

from agent_tools import ask, crunch, search

season = sys.argv[1] if len(sys.argv) > 1 else "demo"
INGREDIENTS = ["leek", "squash", "mackerel", "quince", "lentil", "venison", "chicory", "plum"]
K = 24

db = sqlite3.connect("tasting.db")
db.executescript("drop table if exists bout; create table bout (winner text, loser text);")

recipes, cost = {}, {}
for item in INGREDIENTS:
    idea = search(f"{item} recipes {season}", k=1)[0]["snippet"]
    recipes[item] = ask(f"Create a {item} dish inspired by: {idea}", "<words 30>", temperature=0.7)
    cost[item] = 4 + crunch(recipes[item], 0.6) % 9

# Every dish meets every other once.
elo = dict.fromkeys(INGREDIENTS, 1000.0)
for a, b in it.combinations(INGREDIENTS, 2):
    verdict = ask(f"Which would sell better?\n1: {recipes[a]}\n2: {recipes[b]}", "<pick 1=5 2=5 tie=1>")
    result = {"1": 1.0, "2": 0.0}.get(verdict, 0.5)
    shift = K * (result - 1 / (1 + 10 ** ((elo[b] - elo[a]) / 400)))
    elo[a] += shift
    elo[b] -= shift
    if verdict != "tie":
        with db:
            db.execute("insert into bout values (?, ?)", (a, b) if result else (b, a))

for place, item in enumerate(sorted(elo, key=elo.get, reverse=True), 1):
    (wins,) = db.execute("select count(*) from bout where winner = ?", (item,)).fetchone()
    line = f"{place}. {item:9} {elo[item]:6.1f} {wins} wins, costs {cost[item]}"
    if place <= 4:
        line += " | " + ask(f"Write the menu line for: {recipes[item]}", "<words 6>")
    print(line)
db.close()
