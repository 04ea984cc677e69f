"""Snowball a literature review from seed queries, always reading the most promising paper next."""

import heapq
import itertools
import sys
from collections import defaultdict

from agent_tools import ask, read_file, search, write_file

topic = sys.argv[1] if len(sys.argv) > 1 else "demo"
MAX_READ = 18
frontier = []
seen = set()
tiebreak = itertools.count()


def enqueue(query, weight, depth):
    for hit in search(query, k=4):
        if hit["url"] not in seen:
            seen.add(hit["url"])
            heapq.heappush(frontier, (-weight * hit["score"], next(tiebreak), depth, hit))


for seed in ask(f"Suggest scholarly queries on {topic}.", "<lines 4 5>").splitlines():
    enqueue(seed, 1.0, 0)

by_method = defaultdict(list)
n_read = deepest = 0
while frontier and n_read < MAX_READ:
    _, _, depth, paper = heapq.heappop(frontier)
    text = read_file(f"papers/{paper['url'].rsplit('/', 1)[-1]}.txt")
    n_read += 1
    relevance = int(ask(f"Relevance to {topic}, 1-10?\n{paper['title']}\n{text}", "<int 2 10>"))
    if relevance < 5:
        continue
    method, _, finding = ask(f"Method and finding?\n{text}", "<pick trial survey theory>: <words 18>").partition(": ")
    by_method[method].append((paper["title"], finding))
    deepest = max(deepest, depth)
    if relevance >= 8 and depth < 3:
        enqueue(f"papers citing {paper['title']}", relevance / 10, depth + 1)

sections = []
for method, papers in sorted(by_method.items()):
    notes = "\n".join(f"[{title}] {finding}" for title, finding in papers)
    sections.append(f"## {method}\n" + ask(f"Synthesise these {method} papers.\n{notes}", "<words 60>"))
    print(f"{method}: {len(papers)} papers")

gaps = ask("What is still unknown?\n" + "\n".join(sections), "<words 20>")
write_file(f"reviews/{topic}.md", "\n\n".join([*sections, gaps]))
print(f"read {n_read} of {len(seen)}, depth {deepest}")
print(gaps)
