"""Code the exit-survey answers of churned customers and explain the biggest revenue losses."""

# %%
import sys

import pandas as pd
from agent_tools import ask, read_file, write_file

task = sys.argv[1] if len(sys.argv) > 1 else "demo"

# %% load
df = pd.DataFrame(
    {
        "account": [f"acct-{n}" for n in range(4100, 4116)],
        "plan": ["starter", "team", "team", "enterprise"] * 4,
        "seats": [3, 12, 25, 140, 1, 18, 9, 310, 4, 33, 15, 95, 2, 21, 40, 220],
    }
)
df["mrr"] = df["seats"] * df["plan"].map({"starter": 9, "team": 19, "enterprise": 32})
df["answer"] = df["account"].apply(lambda a: read_file(f"{task}/exit_survey/{a}.txt"))

# %% code the free text
df["reason"] = df.apply(
    lambda r: ask(
        f"Why did this {r['plan']} customer leave?\n{r['answer']}", "<pick price=4 features=3 support=2 closed=1>"
    ),
    axis=1,
)

# %% could we win them back?
df["winback"] = 0
for i, row in df[df.reason != "closed"].iterrows():
    df.loc[i, "winback"] = int(ask(f"Chance in percent that they would return:\n{row.answer}", "<int 0 100>"))

df["expected"] = df.mrr * df.winback / 100
print(df.pivot_table(index="reason", columns="plan", values="mrr", aggfunc="sum", fill_value=0))

# %% themes
themes = {}
for reason, g in df.groupby("reason"):
    quotes = "\n".join(g.nlargest(3, "mrr").answer)
    themes[reason] = ask(f"What do these complaints about {reason} share?\n{quotes}", "<words 20>")
    print(reason, len(g), themes[reason])

# %%
top = df.nlargest(5, "expected")[["account", "reason", "expected"]]
print(top.to_string(index=False))
write_file(f"{task}/winback.csv", top.to_csv(index=False))
