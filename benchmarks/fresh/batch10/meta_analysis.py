"""Extract trial results twice, settle disagreements, and pool them with a random-effects model."""

import math
import sys
from typing import Literal

from agent_tools import ask, read_file, write_file
from pydantic import BaseModel, Field, ValidationError

STUDIES = [
    "Abara 2016",
    "Berg 2017",
    "Costa 2018",
    "Dhillon 2019",
    "Eze 2020",
    "Fujita 2021",
    "Grant 2022",
    "Haddad 2023",
]
DOMAINS = ("randomisation", "missing outcome data")


class Extraction(BaseModel):
    per_arm: int = Field(ge=20)
    treated_events: int = Field(ge=0)
    control_events: int = Field(ge=0)


class Study(BaseModel):
    name: str
    data: Extraction
    bias: dict[str, Literal["low", "unclear", "high"]]

    def effect(self) -> tuple[float, float]:
        """The log risk ratio and its variance, with a continuity correction."""
        a, c, n = self.data.treated_events + 0.5, self.data.control_events + 0.5, self.data.per_arm + 1
        return math.log(a / c), 1 / a + 1 / c - 2 / n


def extract(prompt: str, retries: int = 2) -> Extraction:
    raw = ask(prompt, '{"per_arm": <pick 120=7 118=2 0=1>, "treated_events": <int 9 14>, "control_events": 18}')
    try:
        return Extraction.model_validate_json(raw)
    except ValidationError as error:
        if not retries:
            raise
        return extract(f"{prompt}\nYour answer {raw} was invalid: {error.errors()[0]['msg']}", retries - 1)


def code_study(review: str, name: str) -> Study:
    paper = read_file(f"{review}/fulltext/{name}.txt")
    first = extract(f"From the text of {name}, give the arm size and the falls in each arm.\n{paper}")
    second = extract(f"From only the tables of {name}, give the arm size and the falls in each arm.\n{paper}")
    if first != second:
        choice = ask(f"Two extractions differ. Which is right?\nA: {first}\nB: {second}\n{paper}", "<pick A=1 B=1>")
        first = first if choice == "A" else second
    bias = {d: ask(f"Rate the risk of bias from {d}.\n{paper}", "<pick low=6 unclear=3 high=1>") for d in DOMAINS}
    return Study(name=name, data=first, bias=bias)


def pool(studies: list[Study]) -> str:
    """DerSimonian and Laird's estimate."""
    if len(studies) < 2:
        return "too few studies to pool"
    effects = [study.effect() for study in studies]
    total = sum(1 / v for _, v in effects)
    fixed = sum(y / v for y, v in effects) / total
    q = sum((y - fixed) ** 2 / v for y, v in effects)
    tau2 = max(0.0, (q - len(effects) + 1) / (total - sum(v**-2 for _, v in effects) / total))
    weight = sum(1 / (v + tau2) for _, v in effects)
    mean = sum(y / (v + tau2) for y, v in effects) / weight
    low, high = (math.exp(mean + z / math.sqrt(weight)) for z in (-1.96, 1.96))
    return f"RR {math.exp(mean):.2f} ({low:.2f} to {high:.2f}), tau2 {tau2:.3f}, {len(studies)} studies"


def main(review: str) -> None:
    studies: list[Study] = []
    for name in STUDIES:
        try:
            study = code_study(review, name)
        except ValidationError:
            print(f"{name:14} no usable data; write to the authors")
        else:
            studies.append(study)
            print(f"{name:14} RR {math.exp(study.effect()[0]):.2f}  {'/'.join(study.bias.values())}")

    results = {
        "All studies": pool(studies),
        "Without high risk of bias": pool([s for s in studies if "high" not in s.bias.values()]),
    }
    sections = []
    for title, figures in results.items():
        prose = ask(f"Write the results paragraph for the review {review}. {title}: {figures}")
        sections.append(f"## {title}\n{figures}\n{prose}")
    report = "\n\n".join(sections)
    write_file(f"{review}/results.md", report)
    print(report)
    print("Certainty:", ask(f"Grade the certainty of this evidence.\n{report}", "<pick high=1 moderate=4 low=3>"))


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "exercise-and-falls")
