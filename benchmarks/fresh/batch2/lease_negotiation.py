"""Play out lease negotiations between a tenant and a landlord agent, then coach the tenant."""

import re
import sys
from dataclasses import dataclass, field

from agent_tools import ask

MAX_TURNS = 14


@dataclass
class Party:
    role: str
    brief: str
    price: int
    direction: int
    memory: list[str] = field(default_factory=list)

    def speak(self) -> str:
        prompt = f"You are the {self.role}. {self.brief}\n" + "\n".join(self.memory[-6:])
        said = ask(prompt, "<words 15> MOVE <int 20 70>", temperature=0.7)
        self.price += self.direction * int(re.findall(r"MOVE (\d+)", said)[-1])
        return f"{self.role} ({self.price}): {said}"


def negotiate(unit: str, tactic: str) -> tuple[int | None, list[str]]:
    tenant = Party("tenant", f"Rent {unit} cheaply. Be {tactic}.", 2000, +1)
    landlord = Party("landlord", f"Let {unit} for as much as you can.", 2600, -1)
    speaker, listener = tenant, landlord
    for _ in range(MAX_TURNS):
        line = speaker.speak()
        speaker.memory.append(line)
        listener.memory.append(line)
        if tenant.price >= landlord.price:
            return (tenant.price + landlord.price) // 2, tenant.memory
        speaker, listener = listener, speaker
    return None, tenant.memory


if __name__ == "__main__":
    unit = "unit " + (sys.argv[1] if len(sys.argv) > 1 else "demo")
    lesson = "friendly"
    for rehearsal in (1, 2, 3):
        rent, transcript = negotiate(unit, lesson)
        print(f"rehearsal {rehearsal}: {rent or 'no deal'} after {len(transcript)} turns")
        lesson = ask("How should the tenant act next time?\n" + "\n".join(transcript), "<words 8>")
    print("advice:", lesson)
