"""Score the tone of earnings calls by quarter and look into the sharpest swings."""

import sys

import pandas as pd
from agent_tools import ask, read_file, search

pd.set_option("display.width", 120)
fund = sys.argv[1] if len(sys.argv) > 1 else "demo"

# --- transcripts ---
index = pd.MultiIndex.from_product([["ACME", "BOLT", "CRUX", "DYNA", "EPIC"], [1, 2, 3, 4]], names=["ticker", "q"])
calls = index.to_frame(index=False)
calls["text"] = [read_file(f"{fund}/calls/{t}-q{q}.txt") for t, q in index]


def tone(text):
    return ask("Management's tone, from -5 to 5:\n" + text, "<pick -4 -2 -1 0 1 2 3 5 unclear>")


# --- scores ---
calls = (
    calls.assign(tone=lambda d: pd.to_numeric(d.text.map(tone), errors="coerce"))
    .fillna({"tone": 0})
    .assign(swing=lambda d: d.groupby("ticker").tone.diff())
)
print(calls.pivot(index="ticker", columns="q", values="tone"))

# --- what happened? ---
movers = calls.dropna().sort_values("swing", key=abs, ascending=False, kind="stable").head(5)
stories = []
for rec in movers.to_dict("records"):
    news = pd.DataFrame(search(f"{rec['ticker']} Q{rec['q']} news", k=4))
    headlines = "; ".join(news.nlargest(2, "score").title)
    stories.append(ask(f"Explain a swing of {rec['swing']:+.0f} given {headlines}\n{rec['text']}", "<words 8>"))

movers = movers.assign(story=stories)
print(movers[["ticker", "q", "swing", "story"]].to_string(index=False))
memo = ask("Write the portfolio memo:\n" + "\n".join(stories), "<words 40>")
print(memo)
