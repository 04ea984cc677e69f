# %% [markdown]
# # Exit survey: coding the free-text answers
# Draft a codebook from a pilot sample, code everything twice, and check agreement.

# %%
import json
import random
import sys
from collections import Counter

from agent_tools import ask, read_file

wave = sys.argv[1] if len(sys.argv) > 1 else "2026q3"
random.seed(11)

# %%
responses = {}
for rid in range(1, 27):
    responses[rid] = read_file(f"surveys/{wave}/response_{rid:03d}.txt").strip()
print(len(responses), "responses")

# %%
pilot = random.sample(sorted(responses), 8)
pilot_text = "\n---\n".join(responses[r] for r in pilot)
themes = json.loads(ask(f"List the reasons for leaving that recur in these answers.\n\n{pilot_text}", "<list 5 5>"))
codebook = dict(zip("ABCDE", themes, strict=True))
legend = "\n".join(f"{k}: {v}" for k, v in codebook.items())
print(legend)

# %%
CODE = "<pick A=12 B=3 C=2 D=1 E=1>"
coder1, coder2 = [], []
for text in responses.values():
    coder1.append(ask(f"Codebook:\n{legend}\n\nWhich code fits best?\n\n{text}", CODE))
    coder2.append(ask(f"{text}\n\nAs an HR researcher, give this answer's main code.\n{legend}", CODE))

# %%
n = len(coder1)
observed = sum(a == b for a, b in zip(coder1, coder2, strict=True)) / n
c1, c2 = Counter(coder1), Counter(coder2)
expected = sum(c1[k] * c2[k] for k in codebook) / n**2
print(f"agreement {observed:.2f}, kappa {(observed - expected) / (1 - expected):.2f}")

# %%
final = {}
for rid, a, b in zip(responses, coder1, coder2, strict=True):
    if a == b:
        final[rid] = a
    else:
        question = f"Two coders disagree: {a} ({codebook[a]}) or {b} ({codebook[b]})?\n\n{responses[rid]}"
        final[rid] = ask(question, f"<pick {a} {b}>")

# %%
for code, count in Counter(final.values()).most_common():
    examples = [responses[r] for r in final if final[r] == code][:4]
    quote = ask(f"Pick one quote that shows '{codebook[code]}'.\n\n" + "\n".join(examples), "<words 14>")
    print(f"{code} {count / n:4.0%}  {quote}")
