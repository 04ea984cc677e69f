"""Turn a guest house's overnight messages into typed requests and apply them to the room diary."""

import sys
from typing import Annotated, Literal

from agent_tools import ask, notify, read_file, search
from pydantic import BaseModel, Field, TypeAdapter, ValidationError

ROOMS_A_NIGHT = 2
SHAPE = '{"kind": "<pick book=6 cancel=2 question=2>", "night": <int 1 5>, "guests": <int 1 5>, "topic": "<words 3>"}'


class Book(BaseModel):
    kind: Literal["book"]
    night: int
    guests: int = Field(le=4)


class Cancel(BaseModel):
    kind: Literal["cancel"]
    night: int


class Question(BaseModel):
    kind: Literal["question"]
    topic: str


Request = TypeAdapter(Annotated[Book | Cancel | Question, Field(discriminator="kind")])


def apply(request, taken: dict[int, int]) -> str:
    match request:
        case Book(night=night) if taken[night] >= ROOMS_A_NIGHT:
            return f"full, but free on {[n for n, rooms in taken.items() if rooms < ROOMS_A_NIGHT]}"
        case Book(night=night, guests=guests):
            taken[night] += 1
            return f"booked night {night} for {guests}"
        case Cancel(night=night) if taken[night]:
            taken[night] -= 1
            return f"cancelled night {night}"
        case Question(topic=topic):
            return "see " + search(f"guest information {topic}", k=1)[0]["url"]
    return "no such booking"


def main() -> None:
    house = sys.argv[1] if len(sys.argv) > 1 else "demo"
    taken = {1: 1, 2: 0, 3: 2, 4: 1, 5: 0}
    for number in range(16):
        message = read_file(f"{house}/messages/{number}.txt")
        try:
            request = Request.validate_json(ask(f"What does the guest want?\n{message}", SHAPE))
        except ValidationError as error:
            notify("reception", f"Message {number}: {error.errors()[0]['msg']}")
            print(number, "passed to reception")
            continue
        outcome = apply(request, taken)
        notify(f"guest-{number}", ask(f"Reply warmly. Outcome: {outcome}\n{message}", "<words 30>"))
        print(number, outcome)
    print("rooms taken:", taken)


if __name__ == "__main__":
    main()
