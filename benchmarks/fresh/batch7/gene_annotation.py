"""Annotate the hits of an expression screen from the literature and suggest follow-up experiments."""

# %% setup
import random
import sys
from collections import defaultdict
from statistics import mean

from agent_tools import ask, search, write_file

screen = sys.argv[1] if len(sys.argv) > 1 else "demo"
rng = random.Random(screen)
genes = "TP53 MYC EGFR KRAS STAT3 IL6 VEGFA HIF1A SOX2 CDK4 BRCA1 PTEN MTOR ATG5 NRF2 SOD1 CCND1 JUN FOS TNF".split()
fold_change = {g: round(rng.gauss(0, 2), 2) for g in genes}
hits = sorted(genes, key=lambda g: -abs(fold_change[g]))[:15]

# %% literature
table = []
for g in hits:
    papers = search(f"{g} function in {screen} cells", k=5)
    good = [p for p in papers if p["score"] >= 0.6]
    if len(good) < 2:
        alias = ask(f"Another name for the gene {g}?", "<words 1>")
        good += search(f"{alias} {screen}", k=2)
    abstracts = "\n".join(p["snippet"] for p in good)
    out = ask(f"Pathway and role of {g}:\n{abstracts}", "<pick growth stress immune repair>\t<words 12>")
    pathway, role = out.split("\t")
    table.append(dict(gene=g, lfc=fold_change[g], pathway=pathway, role=role, refs=len(good)))

# %% by pathway
pathways = defaultdict(list)
for row in table:
    pathways[row["pathway"]].append(row)

ideas = {}
for name, rows in pathways.items():
    direction = "up" if mean(r["lfc"] for r in rows) > 0 else "down"
    print(name, direction, [r["gene"] for r in rows])
    if len(rows) < 2:
        continue
    hypothesis = ask(f"The {name} pathway is {direction}. Propose a mechanism.\n{rows}", "<words 25>")
    prior_work = search(hypothesis[:80], k=3)
    if ask(f"Has this been shown?\n{hypothesis}\n{prior_work}", "<pick no=3 yes=1>") == "no":
        ideas[name] = ask(f"Design a knockdown experiment to test: {hypothesis}")

# %% save
write_file(f"{screen}/annotations.tsv", "\n".join("\t".join(map(str, row.values())) for row in table))
print({name: idea[:23] for name, idea in ideas.items()})
