from dataclasses import dataclass


@dataclass(frozen=True, order=True)
class Comment:
    path: str
    line: int
    rule: str
    text: str
    blocking: bool = False

    def __str__(self) -> str:
        return f"{self.path}:{self.line} [{self.rule}{'!' if self.blocking else ''}] {self.text}"
