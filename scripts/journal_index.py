"""Writes journal/README.md, which lists the journal's entries by the package that each is about.

That is the package whose source shares most of the entry's rarer words.
An entry is marked as superseded if one of its lines begins with "Superseded by".
"""

import math
import re
from collections import Counter, defaultdict
from pathlib import Path

ROOT = Path(__file__).parent.parent
SOURCE, JOURNAL = ROOT / "src/lookahead", ROOT / "journal"
HEAD = """# The journal

Each entry records one decision as it was made, so its figures and file names are those of its day.
[bugs/](bugs) has a note for each bug. `scripts/journal_index.py` writes this page.
"""


def words_of(text: str) -> Counter[str]:
    return Counter(re.findall(r"[a-z]{3,}", text.lower()))


def direction(words: Counter[str], rarity: dict[str, float]) -> dict[str, float]:
    weights = {word: math.sqrt(count) * rarity.get(word, 0.0) for word, count in words.items()}
    length = math.hypot(*weights.values()) or 1.0
    return {word: weight / length for word, weight in weights.items()}


def main() -> None:
    entries = {path.name: path.read_text() for path in sorted(JOURNAL.glob("*.md")) if path.name != "README.md"}
    uses = Counter(word for text in entries.values() for word in words_of(text))
    rarity = {word: math.log(len(entries) / count) for word, count in uses.items()}
    packages = {
        init.parent.name: direction(words_of("".join(map(Path.read_text, init.parent.rglob("*.py")))), rarity)
        for init in sorted(SOURCE.glob("*/__init__.py"))
    }
    lines = defaultdict(list)
    for name, text in entries.items():
        title, *rest = text.splitlines()
        own = direction(words_of(text), rarity)
        likeness = {it: sum(own.get(word, 0.0) * weight for word, weight in packages[it].items()) for it in packages}
        note = " (superseded)" * any(line.startswith("Superseded by") for line in rest)
        lines[f"`{max(likeness, key=likeness.get)}`"].append(f"- [{title.lstrip('# ')}]({name}){note}\n")
    sections = (f"\n## {heading}\n\n{''.join(lines[heading])}" for heading in sorted(lines))
    (JOURNAL / "README.md").write_text(HEAD + "".join(sections))


if __name__ == "__main__":
    main()
