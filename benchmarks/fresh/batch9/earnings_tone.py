#!/usr/bin/env python
# In[1]:

import csv
import re
import statistics as st
import sys

from agent_tools import ask, read_file

sector = sys.argv[1] if len(sys.argv) > 1 else "semis"
tickers = ["ALTX", "BRQM", "CYDN", "DELV", "EPSI", "FOTN"]
quarters = ["25Q4", "26Q1", "26Q2", "26Q3"]


# In[2]:


def number_in(text):
    m = re.search(r"\d+", text)
    return int(m.group()) if m else None


rows = []
for t in tickers:
    last_guidance = None
    for q in quarters:
        call = read_file(f"calls/{sector}/{t}_{q}.txt")
        remarks, qa = call[: len(call) // 2], call[len(call) // 2 :]
        row = {"ticker": t, "quarter": q}
        row["prepared"] = number_in(ask("Rate management's optimism, 0-100:\n" + remarks, "Score: <int 45 95>"))
        row["qa"] = number_in(ask("Rate the optimism of these answers, 0-100:\n" + qa, "Score: <int 25 85>"))
        guidance = ask("Quote the guidance for next quarter:\n" + call, "<words 15>")
        if last_guidance is None:
            row["move"] = "n/a"
        else:
            row["move"] = ask(f"Was: {last_guidance}\nNow: {guidance}\nWhich way?", "<pick raised held=2 cut>")
        last_guidance = guidance
        rows.append(row)

len(rows)


# In[3]:

# a wide gap between the script and the Q&A is what we are after
for row in rows:
    row["gap"] = row["prepared"] - row["qa"]
mu, sd = st.mean(r["gap"] for r in rows), st.stdev(r["gap"] for r in rows)
print(f"gap {mu:.1f} +/- {sd:.1f}")
for move in ["raised", "held", "cut"]:
    gaps = [r["gap"] for r in rows if r["move"] == move]
    if gaps:
        print(move, len(gaps), round(st.mean(gaps), 1))


# In[4]:

for r in sorted(rows, key=lambda r: r["gap"], reverse=True)[:3]:
    call = read_file(f"calls/{sector}/{r['ticker']}_{r['quarter']}.txt")
    print(r["ticker"], r["quarter"], ask("Which question did management dodge?\n" + call, "<words 12>"))


# In[5]:

with open("tone.csv", "w", newline="") as f:
    w = csv.DictWriter(f, rows[0].keys())
    w.writeheader()
    w.writerows(rows)
