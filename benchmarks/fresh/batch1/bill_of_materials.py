"""Break a product down into parts recursively and roll its carbon footprint back up."""

import json
import sys
from dataclasses import dataclass, field

from agent_tools import ask, search

MAX_DEPTH = 3


@dataclass
class Part:
    name: str
    children: list["Part"] = field(default_factory=list)
    own_grams: int = 0

    @property
    def grams(self):
        return self.own_grams + sum(child.grams for child in self.children)

    def walk(self, depth=0):
        yield depth, self
        for child in self.children:
            yield from child.walk(depth + 1)


def raw_material(name):
    source = search(f"{name} emission factor", k=1)[0]
    return Part(name, own_grams=int(ask(f"Grams of CO2 for {name}, given: {source['snippet']}", "<int 10 900>")))


def explode(name, depth=0):
    if depth == MAX_DEPTH:
        return raw_material(name)
    if depth == 2 and ask(f"Is {name} an assembly?", "<pick yes=4 no=6>") == "no":
        return raw_material(name)
    names = json.loads(ask(f"List the components of {name}", "<list 4 4>" if depth == 0 else "<list 2 3>"))
    return Part(name, [explode(child, depth + 1) for child in names])


if __name__ == "__main__":
    product = explode("cargo bike model " + (sys.argv[1] if len(sys.argv) > 1 else "demo"))
    for depth, part in product.walk():
        print(f"{'  ' * depth}{part.name}: {part.grams} g")

    leaves = [part for _, part in product.walk() if not part.children]
    for part in sorted(leaves, key=lambda p: -p.grams)[:3]:
        print("swap:", ask(f"Suggest a greener substitute for {part.name}", "<words 12>"))
