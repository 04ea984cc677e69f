"""Search for flats, pull the facts out of each listing and write to the agents of the best ones."""

import sys

from agent_tools import ask, notify, search
from pydantic import BaseModel, computed_field, field_validator

LISTING = '{"rent": "EUR <int 900 2100>", "area": <int 35 95>, "pets": <pick true=3 false=1>, "street": "<words 2>"}'


class Brief(BaseModel):
    city: str
    max_rent: int = 1800
    has_dog: bool = True
    districts: list[str] = ["old town", "harbour", "university", "riverside", "station", "hills"]


class Flat(BaseModel):
    rent: int
    area: int
    pets: bool
    street: str
    url: str = ""
    commute: int | None = None

    @field_validator("rent", mode="before")
    @classmethod
    def drop_currency(cls, value):
        return value.removeprefix("EUR ") if isinstance(value, str) else value

    @computed_field
    @property
    def per_m2(self) -> float:
        return round(self.rent / self.area, 1)


def candidates(brief: Brief) -> list[Flat]:
    flats = []
    for district in brief.districts:
        for hit in search(f"flat to rent {district} {brief.city}", k=4):
            flat = Flat.model_validate_json(ask(f"Extract the listing.\n{hit['title']}\n{hit['snippet']}", LISTING))
            if flat.rent <= brief.max_rent and (flat.pets or not brief.has_dog):
                flats.append(flat.model_copy(update={"url": hit["url"]}))
    return flats


def main() -> None:
    brief = Brief(city=sys.argv[1] if len(sys.argv) > 1 else "demo")
    flats = candidates(brief)
    for flat in flats:
        route = search(f"public transport from {flat.street} to {brief.city} centre", k=1)[0]
        flat.commute = int(ask(f"How many minutes is this trip?\n{route['snippet']}", "<int 8 60>"))

    shortlist = sorted(flats, key=lambda flat: flat.per_m2 + flat.commute / 4)[:4]
    for flat in shortlist:
        notify("letting-agents", ask(f"Ask for a viewing.\nUs: {brief.model_dump_json()}\nFlat: {flat.model_dump()}"))
        print(f"{flat.street}: {flat.rent} EUR, {flat.per_m2}/m2, {flat.commute} min")
    print(f"{len(shortlist)} enquiries from {len(flats)} suitable flats")


if __name__ == "__main__":
    main()
