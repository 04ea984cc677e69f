import textwrap
from pathlib import Path

import pytest

PRELUDE = '''
import os, signal, sys, time
from lookahead import call_id, tool


def note(text):
    """Leaves a mark outside the run's folder."""
    with open(os.environ["NOTES"], "a") as file:
        print(text, file=file)


def crash(place=""):
    if os.environ.get("CRASH") == str(place):
        os.kill(os.getpid(), signal.SIGKILL)

'''


class Attempts:
    """Attempts at one run of one script, in one folder."""

    def __init__(self, scripts, root: Path):
        self.scripts, self.cwd, self._notes = scripts, root / "cwd", root / "notes"
        self.cwd.mkdir()
        self._notes.touch()
        self.name = root.name + str(id(self))

    def write(self, source):
        self.path = self.scripts.write(PRELUDE + textwrap.dedent(source))

    def how(self, env=None):
        return {"env": {"NOTES": str(self._notes), **(env or {})}, "cwd": self.cwd, "run": self.name}

    def run(self, *options, env=None, **how):
        return self.scripts.ahead(self.path, options=["--run-id", "r", *options], **self.how(env), **how)

    def crash(self, place="", **how):
        outcome = self.run(env={"CRASH": str(place)}, **how)
        assert outcome.code == -9, outcome.stderr
        return outcome

    def finish(self, *options, **how):
        outcome = self.run(*options, **how)
        assert outcome.code == 0, outcome.stderr
        return outcome.stdout

    def park(self):
        outcome = self.run()
        assert outcome.code == 75, outcome.stderr
        return outcome.stderr

    def cli(self, *arguments):
        return self.scripts.cli(*arguments, **self.how())

    def settle(self, *flags, env=None):
        """Settle the run, which resumes it, and return that attempt's outcome."""
        return self.scripts.cli("settle", "r", "--wait", *flags, **self.how(env))

    def notes(self):
        return self._notes.read_text().splitlines()

    def calls(self, tool):
        return [entry for entry in self.scripts.sim.log(self.name) if entry["tool"] == tool]


@pytest.fixture
def attempts(scripts, tmp_path):
    return Attempts(scripts, tmp_path)
