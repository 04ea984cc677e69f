"""Improve a classifier's instructions from its mistakes until it is good enough or the budget is gone."""

import sys
from dataclasses import dataclass, field

from agent_tools import ask, read_file, write_file

TASK = sys.argv[1] if len(sys.argv) > 1 else "demo"
TARGET = 0.9


class OutOfBudget(Exception):
    pass


@dataclass
class Model:
    calls_left: int
    words: int = 0

    def __call__(self, prompt, reply):
        if self.calls_left <= 0:
            raise OutOfBudget
        self.calls_left -= 1
        answer = ask(prompt, reply)
        self.words += len(prompt.split()) + len(answer.split())
        return answer


@dataclass(order=True)
class Trial:
    accuracy: float
    instructions: str = field(compare=False)
    mistakes: list = field(compare=False)


def evaluate(llm, instructions, examples):
    mistakes = []
    for text, gold in examples:
        guess = llm(f"{instructions}\n\nMessage: {text}", "<pick urgent routine>")
        if guess != gold:
            mistakes.append(f"{text[:70]}: said {guess}, should be {gold}")
    return Trial(1 - len(mistakes) / len(examples), instructions, mistakes)


def main():
    examples = [(read_file(f"{TASK}/dev/{gold}/{i}.txt"), gold) for gold in ("urgent", "routine") for i in range(6)]
    llm = Model(calls_left=72)
    history = [evaluate(llm, "Say whether the message is urgent or routine.", examples)]
    try:
        while (best := max(history)).accuracy < TARGET:
            errors = "\n".join(best.mistakes)
            critique = llm(f"Round {len(history)}. What confuses the model?\n{errors}", "<words 25>")
            rewritten = llm(f"Rewrite: {best.instructions}\nCritique: {critique}", "<words 30>")
            history.append(evaluate(llm, rewritten, examples))
    except OutOfBudget:
        print("budget spent")
    best = max(history)
    write_file(f"{TASK}/prompt.txt", best.instructions)
    print("accuracy by round:", [round(trial.accuracy, 2) for trial in history])
    print(f"{llm.words} words used; best: {best.instructions[:70]}")


if __name__ == "__main__":
    main()
