"""Backtest a model's forecasts on resolved questions, with and without news, and check calibration."""

import re
import statistics as st
import sys

from agent_tools import ask, read_file, search, write_file

season = sys.argv[1] if len(sys.argv) > 1 else "demo"

# --- load ---
questions = {q: read_file(f"forecasts/{season}/q{q}.txt") for q in range(1, 15)}
happened = dict(zip(questions, [1, 0, 0, 1, 1, 0, 1, 0, 0, 0, 1, 0, 1, 0], strict=True))


def to_prob(text):
    m = re.search(r"(\d+)\s*(%|percent)", text)
    return int(m.group(1)) / 100 if m else 0.5


FORMAT = "<words 12>. I'd say <int 3 97><pick %=6 percent=2 ish=1>"

# --- closed book ---
prior = {}
for q, text in questions.items():
    prior[q] = to_prob(ask(f"Give a base rate, then a probability.\n{text}", FORMAT))

# --- with news ---
posterior = {}
for q, text in questions.items():
    if abs(prior[q] - 0.5) > 0.42:
        posterior[q] = prior[q]  # already sure, save the search
        continue
    news = [h["snippet"] for h in search(text[:90], k=4) if h["score"] > 0.25]
    posterior[q] = to_prob(ask(f"You said {prior[q]:.0%}. Update on the news.\n{text}\n{news}", FORMAT))

# --- score ---
for label, probs in [("closed book", prior), ("with news", posterior)]:
    print(f"{label}: Brier {st.mean((probs[q] - happened[q]) ** 2 for q in questions):.3f}")

bins = {}
for q, p in posterior.items():
    bins.setdefault(int(p * 4), []).append(happened[q])
for b in sorted(bins):
    print(f"{b * 25}-{b * 25 + 25}%: {sum(bins[b])}/{len(bins[b])} happened")

# --- biggest misses ---
misses = sorted(questions, key=lambda q: abs(posterior[q] - happened[q]), reverse=True)[:4]
lessons = [ask(f"You said {posterior[q]}, it resolved {happened[q]}. Why?\n{questions[q]}") for q in misses]
write_file(f"forecasts/{season}/lessons.md", ask("Distil these lessons.\n" + "\n".join(lessons)))
print("worst:", misses)
