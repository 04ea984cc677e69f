"""Map a product's suppliers breadth first and list the paths that lead to a risky one."""

import json
import sys
from collections import deque

from agent_tools import ask, search, write_file

ROOT = sys.argv[1] if len(sys.argv) > 1 else "e-bike battery pack"
MAX_TIER = 3
MAX_COMPANIES = 26
PROFILE = '{"country": "<pick CN=4 DE=2 KR=2 US=2 CL=1 CD=1>", "risk": <int 1 10>, "suppliers": <list 2 4>}'

parent = {ROOT: None}
profiles = {}
queue = deque([(ROOT, 0)])

while queue and len(profiles) < MAX_COMPANIES:
    company, tier = queue.popleft()
    pages = search(f"{company} suppliers sourcing report", k=4)
    notes = "\n".join(f"[{page['url']}] {page['snippet']}" for page in pages)
    profile = json.loads(ask(f"Where is {company} based, how risky is it, and who supplies it?\n{notes}", PROFILE))
    profile["tier"] = tier
    if profile["risk"] >= 8:
        profile["concern"] = ask(f"State the main sourcing concern about {company}.\n{notes}", "<words 10>")
    profiles[company] = profile

    if tier < MAX_TIER:
        for supplier in profile["suppliers"]:
            if supplier not in parent:
                parent[supplier] = company
                queue.append((supplier, tier + 1))


def path_to(company):
    path = []
    while company is not None:
        path.append(company[:11])
        company = parent[company]
    return " <- ".join(reversed(path))


edges = [f'  "{name}" -> "{parent[name]}";' for name in profiles if parent[name]]
write_file("supply_chain.dot", "digraph supply {\n" + "\n".join(edges) + "\n}")

print(f"{len(profiles)} companies profiled, {len(queue)} left in the queue")
for name, profile in profiles.items():
    if "concern" in profile:
        print(f"tier {profile['tier']} {profile['country']} {path_to(name)}: {profile['concern']}")
