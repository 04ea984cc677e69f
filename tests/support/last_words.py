"""Adds to a failed test's error what the nodes of its clusters last said, briefly, since CI keeps little output."""

import re
from contextlib import contextmanager

import pytest

_CHARACTERS = 640  # For one cluster.
_OWN = re.compile(r"\d{4}-\S+ (\d\d:\d\d:\d\d),\d+ (?:[a-z]+\d+:|INFO|WARNING|ERROR) (?:lookahead\S+: )?(.*)")
_FATAL = re.compile(r"()(lookahead: .*|[\w.]+(?:Error|Exception)\b.*)")
_WELL = re.compile(r"(voting|standby|archiving|connected to \S+|\S+ is serving.*)$")
_running = []


def last_words(folder):
    """One line for each node that did not last say that it was well."""
    lines = []
    for log in sorted(folder.glob("logs/*.log")):
        texts = reversed(log.read_text(errors="replace").splitlines())
        said = next(filter(None, (_OWN.match(text) or _FATAL.match(text) for text in texts)), None)
        if not (said and _WELL.match(said[2])):
            lines.append(f"{log.stem} {' '.join(said.groups()).strip() if said else 'has said nothing'}")
    return "\n".join(line[: _CHARACTERS // len(lines)] for line in lines) or "all are well"


@contextmanager
def _noting():
    try:
        yield
    except BaseException as error:
        if _running and not any(note.startswith("Nodes: ") for note in getattr(error, "__notes__", ())):
            error.add_note(f"Nodes: {last_words(_running[-1])}")
        raise


@contextmanager
def quoted_on_failure(folder):
    """While this lasts, and no later cluster runs, errors that leave it or a test quote this cluster."""
    _running.append(folder)
    try:
        with _noting():
            yield
    finally:
        _running.remove(folder)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup():
    with _noting():
        return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call():
    with _noting():
        return (yield)
