"""Classify a shipment's goods under the customs tariff and work out the duty."""

import sys
from decimal import Decimal

from agent_tools import ask, notify, read_file, search, write_file
from pydantic import BaseModel, Field, TypeAdapter, ValidationError

ITEM = '{"name": "<words 3>", "value": "<int 40 900>.<int 10 99>"}'


class Item(BaseModel):
    name: str
    value: Decimal


class Classification(BaseModel):
    code: str = Field(pattern=r"^\d{4}\.\d{2}$")
    duty_percent: Decimal
    confidence: float = Field(ge=0, le=1)


class Declaration(BaseModel):
    shipment: str
    lines: list[tuple[Item, Classification]] = []
    held: list[Item] = []

    def duty(self) -> Decimal:
        return sum((item.value * c.duty_percent / 100 for item, c in self.lines), Decimal()).quantize(Decimal("0.01"))


def classify(item: Item) -> Classification | None:
    chapter = ask(f"Which tariff chapter covers {item.name}?", "<pick 39 42 61 73 85 94>")
    shape = f'{{"code": "{chapter}<int 10 20>.<int 1 90>", "duty_percent": <int 0 14>, "confidence": 0.<int 45 99>}}'
    context = f"Classify {item.name} within chapter {chapter}."
    for source in ("explanatory notes", "binding rulings", "court decisions"):
        context += "\n" + search(f"{source} chapter {chapter} {item.name}", k=1)[0]["snippet"]
        try:
            result = Classification.model_validate_json(ask(context, shape))
        except ValidationError:
            context += "\nThe code must look like 1234.56."
        else:
            if result.confidence >= 0.7:
                return result
    return None


def main() -> None:
    declaration = Declaration(shipment=sys.argv[1] if len(sys.argv) > 1 else "demo")
    items: list[Item] = []
    for page in range(1, 5):
        text = read_file(f"shipments/{declaration.shipment}/invoice-{page}.txt")
        items += TypeAdapter(list[Item]).validate_json(ask(f"List the goods.\n{text}", f"[{ITEM}, {ITEM}, {ITEM}]"))

    for item in items:
        if (found := classify(item)) is not None:
            declaration.lines.append((item, found))
        else:
            declaration.held.append(item)
            notify("broker", f"Please classify {item.name} by hand")

    write_file(f"shipments/{declaration.shipment}/declaration.json", declaration.model_dump_json(indent=2))
    print("codes:", ", ".join(c.code for _, c in declaration.lines))
    print(f"duty {declaration.duty()}, {len(declaration.held)} items held")


if __name__ == "__main__":
    main()
