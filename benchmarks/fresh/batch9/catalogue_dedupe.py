"""Merge duplicate listings in a supplier feed: normalise, compare within a block, and union the matches."""

import sys
from collections import defaultdict
from itertools import combinations

from agent_tools import ask, write_file

FEED = """\
Bosch GSB 18V-55 combi drill, body only
BOSCH Professional GSB18V55 (bare)
Bosch 18V hammer drill GSB 18V-55 + 2x2Ah
Bosch GSR 18V-55 drill driver
Bosch blue combi 18 volt brushless
Makita DHS680Z circular saw 165mm
MAKITA 18v LXT circ saw DHS680
Makita DSS611Z 165 mm saw
Makita brushless saw, no battery
DeWalt DCF887N impact driver
Dewalt XR impact 18V DCF 887
DEWALT DCF850N compact impact
De Walt 3-speed impact driver, bare
DeWalt DCF887 kit with case
Stanley FatMax tape 8m
Stanley Fat Max 8m/26ft
STANLEY Tylon tape 8 m
Stanley 0-33-728 tape measure
"""


class DisjointSet:
    def __init__(self, size):
        self.parent = list(range(size))

    def find(self, item):
        while self.parent[item] != item:
            self.parent[item] = self.parent[self.parent[item]]
            item = self.parent[item]
        return item

    def union(self, a, b):
        self.parent[self.find(b)] = self.find(a)


def main(supplier):
    titles = FEED.splitlines()
    specs = list(map(lambda title: ask(f"List the attributes of this {supplier} item: {title}", "<words 10>"), titles))

    blocks = defaultdict(list)
    for index, title in enumerate(titles):
        blocks[title.lower().replace(" ", "")[:5]].append(index)

    groups = DisjointSet(len(titles))
    compared = 0
    for members in blocks.values():
        for a, b in combinations(members, 2):
            if groups.find(a) == groups.find(b):
                continue
            compared += 1
            prompt = f"Same product?\n1. {titles[a]} ({specs[a]})\n2. {titles[b]} ({specs[b]})"
            if ask(prompt, "<pick same=1 different=3>") == "same":
                groups.union(a, b)

    clusters = defaultdict(list)
    for index, title in enumerate(titles):
        clusters[groups.find(index)].append(title)
    lines = []
    for names in clusters.values():
        name = names[0] if len(names) == 1 else ask("Write one clean title for:\n" + "\n".join(names), "<words 6>")
        lines.append(f"{len(names)}\t{name}")
    write_file(f"feeds/{supplier}/merged.tsv", "\n".join(lines))
    print("\n".join(lines))
    print(f"{len(titles)} listings, {compared} comparisons, {len(clusters)} products")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "toolbarn")
