"""Find duplicate customers by judging pairs within a postcode and merging them with union-find."""

import sqlite3
import sys
from itertools import combinations

from agent_tools import ask, crunch, read_file, write_file

source = sys.argv[1] if len(sys.argv) > 1 else "demo"
conn = sqlite3.connect(":memory:")
conn.execute("CREATE TABLE customers (id INTEGER, postcode TEXT, card TEXT)")
conn.executemany(
    "INSERT INTO customers VALUES (?, ?, ?)",
    [(i, f"N{i % 4 + 1}", read_file(f"{source}/crm/{i}.vcf")) for i in range(16)],
)
parent = list(range(16))


def find(i):
    while parent[i] != i:
        parent[i] = parent[parent[i]]
        i = parent[i]
    return i


postcodes = [p for (p,) in conn.execute("SELECT DISTINCT postcode FROM customers ORDER BY 1")]
for postcode in postcodes:
    block = conn.execute("SELECT id, card FROM customers WHERE postcode = ?", (postcode,)).fetchall()
    for (a, card_a), (b, card_b) in combinations(block, 2):
        if find(a) == find(b):
            continue
        distance = crunch(card_a + card_b, 0.2) % 100
        if distance > 85:
            continue
        if ask(f"Same person?\n1. {card_a}\n2. {card_b}", "<pick same=1 different=3>") == "same":
            parent[find(b)] = find(a)

clusters = {}
for i, card in conn.execute("SELECT id, card FROM customers"):
    clusters.setdefault(find(i), {})[i] = card
conn.close()

golden = []
for members in clusters.values():
    if len(members) > 1:
        golden.append(ask("Merge into one record:\n" + "\n".join(members.values()), "<words 15>"))
        print("merged", sorted(members))
    else:
        golden.extend(members.values())
write_file(f"{source}/crm/golden.txt", "\n".join(golden))
print(f"16 records became {len(golden)}")
