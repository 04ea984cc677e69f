"""Abstract the commercial leases of a property into a rent roll, and flag the ones that counsel should read."""

import csv
import sys
from datetime import date
from decimal import Decimal

from agent_tools import ask, notify, read_file
from pydantic import BaseModel, Field, ValidationError

PROPERTY = sys.argv[1] if len(sys.argv) > 1 else "harbour-court"
AS_OF = date(2026, 1, 1)
UNITS = [f"{floor}{door}" for floor in range(1, 7) for door in "ABCD"]
TERMS = (
    '{"tenant": "<words 2>", "annual_rent": <int 18000 240000>, "area_sqft": <int 600 5200>,'
    ' "expires": "<int 2026 2034>-0<int 1 9>-01", "escalation_pct": <int 0 9>, "break_clause": <pick true=1 false=2>}'
)


class Lease(BaseModel):
    tenant: str
    annual_rent: Decimal
    area_sqft: int = Field(gt=0)
    expires: date
    escalation_pct: int = Field(le=8)
    break_clause: bool

    @property
    def years_left(self) -> float:
        return (self.expires - AS_OF).days / 365.25


def extract(text: str, attempts: int = 3) -> Lease | None:
    prompt = f"Extract the key terms of this lease as JSON.\n\n{text}"
    for _ in range(attempts):
        raw = ask(prompt, TERMS)
        try:
            return Lease.model_validate_json(raw)
        except ValidationError as exc:
            problems = "; ".join(f"{e['loc'][0]}: {e['msg']}" for e in exc.errors())
            prompt += f"\n\nYour answer {raw} was rejected ({problems}). Read the lease again."
    return None


def main() -> None:
    leases: dict[str, Lease] = {}
    for_counsel = []
    with open(f"{PROPERTY}_rent_roll.csv", "w", newline="") as handle:
        writer = csv.DictWriter(handle, ["unit", *Lease.model_fields, "break_terms"])
        writer.writeheader()
        for unit in UNITS:
            text = read_file(f"leases/{PROPERTY}/{unit}.txt")
            lease = extract(text)
            if lease is None:
                for_counsel.append(f"{unit}: could not be abstracted")
                continue
            break_terms = ""
            if lease.break_clause:
                break_terms = ask(f"When and how may {lease.tenant} break this lease?\n\n{text}", "<words 20>")
            if ask(f"Does this lease limit a sale of the building?\n\n{text}", "<pick yes=1 no=6>") == "yes":
                for_counsel.append(f"{unit}: limits a sale")
            leases[unit] = lease
            writer.writerow({"unit": unit, **lease.model_dump(), "break_terms": break_terms})

    income = sum(lease.annual_rent for lease in leases.values())
    term = sum(float(lease.annual_rent) * lease.years_left for lease in leases.values()) / float(income)
    print(f"{len(leases)} leases, income {income:,}, weighted unexpired term {term:.1f} years")
    if for_counsel:
        notify("legal", "\n".join(for_counsel))
        print(*for_counsel, sep="\n")


if __name__ == "__main__":
    main()
