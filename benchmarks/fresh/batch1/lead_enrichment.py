"""Enrich a CSV of trade-show leads, validate the records, and pass the hot ones to sales."""

import csv
import io
import sys
from enum import StrEnum

from agent_tools import ask, notify, search
from pydantic import BaseModel, Field, ValidationError

LEADS = """name,email
Ana,ana@northwind.example
Bo,bo@contoso.example
Cy,cy@fabrikam.example
Di,di@northwind.example
Ed,ed@tailspin.example
Flo,flo@wingtip.example
Gus,gus@litware.example
Hal,hal@adatum.example
Ivy,ivy@proseware.example
Jo,jo@contoso.example
Kit,kit@lucerne.example
Lee,lee@woodgrove.example
Mo,mo@alpine.example
Nia,nia@coho.example
"""
SHAPE = '{"sector": "<pick retail=4 finance=3 health=3 n/a=1>", "staff": <int 5 900>, "pitch": "<words 10>"}'


class Sector(StrEnum):
    RETAIL = "retail"
    FINANCE = "finance"
    HEALTH = "health"


class Company(BaseModel):
    sector: Sector
    staff: int = Field(gt=0)
    pitch: str

    @property
    def hot(self) -> bool:
        return self.staff > 500 or self.sector is Sector.FINANCE


def enrich(domain: str, event: str) -> Company | None:
    evidence = "\n".join(hit["snippet"] for hit in search(f"{domain} company profile {event}", k=3))
    prompt = f"Fill in the company record for {domain}.\n{evidence}"
    for _ in range(2):
        try:
            return Company.model_validate_json(ask(prompt, SHAPE))
        except ValidationError as error:
            prompt += f"\nYour last answer was invalid: {error.errors()[0]['msg']}"
    return None


def main(event: str = "demo") -> None:
    companies: dict[str, Company | None] = {}
    for lead in csv.DictReader(io.StringIO(LEADS)):
        domain = lead["email"].partition("@")[2]
        if domain not in companies:
            companies[domain] = enrich(domain, event)
        if (company := companies[domain]) is None:
            print(f"{lead['name']}: no usable record")
            continue
        opener = ask(f"Write {lead['name']} a follow-up about {company.pitch}", "<words 25>")
        if company.hot:
            notify("sales", f"{lead['email']}: {opener}")
        print(lead["name"], company.sector, company.staff, "hot" if company.hot else "nurture")


if __name__ == "__main__":
    main(*sys.argv[1:2])
