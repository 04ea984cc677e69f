"""Crawl patents for prior art, most promising first, until the reading budget is spent."""

import heapq
import sys

from agent_tools import ask, read_file, search, write_file

case = sys.argv[1] if len(sys.argv) > 1 else "demo"
invention = f"self-cleaning heat exchanger (case {case})"
BUDGET = 16

frontier = []
seen = set()
found = []


def push(query, weight, depth):
    for hit in search(query, k=4):
        if hit["url"] not in seen:
            seen.add(hit["url"])
            heapq.heappush(frontier, (-hit["score"] * weight, hit["url"], depth))


for angle in ("mechanism", "coating", "control system"):
    push(f"{invention} {angle} patent", 1.0, 0)

read = 0
while frontier and read < BUDGET:
    _, url, depth = heapq.heappop(frontier)
    text = read_file("patents/" + url.split("//")[-1])
    read += 1
    overlap = int(ask(f"Overlap from 0 to 100 with {invention}:\n{text}", "<int 0 100>"))
    print(f"{read:2} depth {depth} overlap {overlap:3} {url}")
    if overlap < 60:
        continue
    found.append((overlap, url, text))
    if depth < 2:
        push(ask(f"Which earlier work does this cite?\n{text}", "<words 5>"), overlap / 100, depth + 1)

chart = [
    url + "\n" + ask(f"Chart our claims against this patent.\n{text}", "<lines 3 5>")
    for _, url, text in heapq.nlargest(4, found)
]
write_file(f"{case}/prior_art.txt", "\n\n".join(chart))
print(len(found), "relevant;", len(frontier), "left unread")
