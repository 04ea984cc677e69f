"""Code open-ended survey answers with two raters, settle their disagreements and report agreement."""

# In[1]:
import sys
from collections import Counter, defaultdict

from agent_tools import ask, read_file, write_file

wave = sys.argv[1] if len(sys.argv) > 1 else "demo"
CODES = "<pick pay=5 manager=3 workload=2 commute=1>"
responses = [read_file(f"exit-survey/{wave}/r{i:02}.txt") for i in range(18)]

# In[2]:
sample = "\n---\n".join(r[:200] for r in responses[:6])
codebook = ask(f"Define the codes pay, manager, workload and commute from this pilot.\n{sample}", "<lines 4 4>")

rater_a = [ask(f"{codebook}\nCode literally what is said.\n{r}", CODES) for r in responses]
rater_b = [ask(f"{codebook}\nCode the underlying reason.\n{r}", CODES) for r in responses]

# In[3]:
n = len(responses)
observed = sum(a == b for a, b in zip(rater_a, rater_b, strict=True)) / n
ca, cb = Counter(rater_a), Counter(rater_b)
expected = sum(ca[c] * cb[c] for c in ca) / n**2
kappa = (observed - expected) / (1 - expected)
print(f"agreement {observed:.2f}, kappa {kappa:.2f}")

if kappa < 0.6:
    confused = Counter(tuple(sorted(p)) for p in zip(rater_a, rater_b, strict=True) if p[0] != p[1])
    codebook += "\n" + ask(f"Add a tie-break rule for {confused.most_common(2)}.\n{codebook}", "<words 20>")

# In[4]:
final = list(rater_a)
for i in range(n):
    if rater_a[i] != rater_b[i]:
        final[i] = ask(f"{codebook}\nAdjudicate.\n{responses[i]}", f"<pick {rater_a[i]} {rater_b[i]}>")

themes = defaultdict(list)
for code, text in zip(final, responses, strict=True):
    themes[code].append(text)

# In[5]:
report = ""
for code in sorted(themes, key=lambda c: (-len(themes[c]), c)):
    memo = ask(f"Write an analytic memo on '{code}'.\n" + "\n".join(themes[code]), "<words 30>")
    report += f"### {code} (n={len(themes[code])})\n{memo}\n\n"
    print(f"{code:10}{'#' * len(themes[code]):19}{memo[:35]}")

write_file(f"exit-survey/{wave}/themes.md", report)
