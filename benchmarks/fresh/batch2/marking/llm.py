"""Model calls, retried when the answer cannot be parsed."""

from functools import wraps

from agent_tools import ask


def retry(times, on):
    def decorate(function):
        @wraps(function)
        def wrapper(*args, **kwargs):
            for attempt in range(times - 1):
                try:
                    return function(*args, attempt=attempt, **kwargs)
                except on:
                    continue
            return function(*args, attempt=times - 1, **kwargs)

        return wrapper

    return decorate


@retry(times=6, on=ValueError)
def score(essay, criterion, marker="first", attempt=0):
    prompt = f"As {marker} marker, score {criterion.name} out of 10.{' Digits only!' * attempt}\n{essay}"
    return int(ask(prompt, "<pick 4=2 5=3 6=4 7=4 8=3 9=2 seven=1>"))


def feedback(essay, grade):
    return ask(f"Give feedback on this essay, which got {grade.percent}%.\n{essay}", "<words 10>")
