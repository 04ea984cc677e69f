"""Plan a rail trip city by city, picking the best-rated sights that fit each day's budget."""

import heapq
import json
import sys
from collections import namedtuple

from agent_tools import ask, search

Sight = namedtuple("Sight", "name rating euros")
traveller = sys.argv[1] if len(sys.argv) > 1 else "demo"
ROUTE = ["Lisbon", "Madrid", "Lyon", "Turin", "Ljubljana", "Vienna"]
DAILY_EUROS = 60


def rate(hit):
    reply = ask(f"Rate and price for {traveller}: {hit['snippet']}", '{"rating": <int 1 10>, "euros": <int 0 45>}')
    return Sight(hit["title"], **json.loads(reply))


def plan_day(city, purse):
    sights = [rate(hit) for hit in search(f"things to do in {city}", k=5) if hit["score"] > 0.15]
    chosen = []
    for sight in heapq.nlargest(3, sights, key=lambda s: s.rating):
        if sight.euros > purse:
            break
        purse -= sight.euros
        chosen.append(sight)
    return chosen, purse


def train(origin, destination):
    timetable = search(f"train {origin} to {destination}", k=2)
    return ask(f"Choose a train from {json.dumps(timetable)}", "<int 6 11>:<pick 00 15 30 45>")


left_over = 0
for day, (city, onward) in enumerate(zip(ROUTE, [*ROUTE[1:], None], strict=True), start=1):
    sights, left_over = plan_day(city, DAILY_EUROS + left_over)
    print(f"Day {day}, {city} ({left_over} euros spare)")
    if sights:
        print("  " + ask(f"Describe a walk in {city} past {[s.name for s in sights]}", "<words 14>"))
    if onward:
        print(f"  next morning: {train(city, onward)} to {onward}")
