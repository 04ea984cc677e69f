"""The scanner's records."""

import re
from enum import IntEnum

from pydantic import BaseModel


class Severity(IntEnum):
    LOW = 1
    MEDIUM = 2
    HIGH = 3
    CRITICAL = 4


class Pin(BaseModel, frozen=True):
    name: str
    version: str

    def __str__(self) -> str:
        return f"{self.name} {self.version}"


class Advisory(BaseModel):
    applies: bool
    severity: Severity
    summary: str


def parse_requirements(text: str) -> list[Pin]:
    return [Pin(**m.groupdict()) for m in re.finditer(r"^(?P<name>\w+)==(?P<version>[\d.]+)", text, re.MULTILINE)]
