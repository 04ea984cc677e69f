"""Match referred patients to open clinical trials and queue the candidates for a coordinator."""

import sys
from typing import Literal, TypeVar

from agent_tools import ask, notify, read_file, search
from pydantic import BaseModel, Field, ValidationError

T = TypeVar("T", bound=BaseModel)


class Patient(BaseModel):
    age: int = Field(ge=18, le=100)
    ecog: int = Field(ge=0, le=4)
    diagnosis: str


class Eligibility(BaseModel):
    verdict: Literal["eligible", "excluded", "unclear"]
    reason: str


SHAPES = {
    Patient: '{"age": <int 25 88>, "ecog": <pick 0=3 1=4 2=2 3=1 9=2>, "diagnosis": "<words 4>"}',
    Eligibility: '{"verdict": "<pick eligible=3 excluded=5 unclear=2>", "reason": "<words 10>"}',
}


def structured(prompt: str, model: type[T]) -> T | None:
    for _ in range(3):
        raw = ask(prompt, SHAPES[model])
        try:
            return model.model_validate_json(raw)
        except ValidationError as exc:
            problems = "; ".join(f"{e['loc'][0]}: {e['msg']}" for e in exc.errors())
            prompt = f"{prompt}\n\nYour answer {raw} was invalid ({problems})."
    return None


def find_trial(clinic: str, ref: str, patient: Patient) -> str | None:
    for trial in search(f"recruiting trials {patient.diagnosis}", k=3):
        question = f"Patient: {patient.model_dump_json()}\nCriteria: {trial['snippet']}"
        result = structured(question, Eligibility)
        if result and result.verdict == "unclear":
            labs = read_file(f"{clinic}/labs/{ref}.txt")
            result = structured(f"{question}\nOpen point: {result.reason}\nLabs: {labs}", Eligibility)
        if result and result.verdict == "eligible":
            return trial["url"]
    return None


def main() -> None:
    clinic = sys.argv[1] if len(sys.argv) > 1 else "demo"
    outcomes: dict[str, str] = {}
    for ref in (f"R{n}" for n in range(201, 213)):
        letter = read_file(f"{clinic}/referrals/{ref}.txt")
        patient = structured(f"Extract the patient's details.\n{letter}", Patient)
        if patient is None:
            outcomes[ref] = "unreadable"
        elif patient.ecog > 2:
            outcomes[ref] = "not fit for trials"
        elif url := find_trial(clinic, ref, patient):
            note = ask(f"Write a pre-screening note for {patient!r} and {url}", "<words 25>")
            notify("coordinators", f"{ref}: {note}")
            outcomes[ref] = url
        else:
            outcomes[ref] = "no match"
    for ref, outcome in outcomes.items():
        print(ref, outcome)


if __name__ == "__main__":
    main()
