"""Running scripts on the chaos witness's tools, and holding the runs against the promises."""

import fcntl
import shutil
import time

import msgspec

from lookahead.chaos.check import check
from lookahead.chaos.load import WORKLOAD, witness_env
from lookahead.chaos.record import Answer, Record, Run, Served, read_traces


class Witnessed:
    """A record in the making. Its script folder is that of `scripts`."""

    def __init__(self, scripts):
        self.scripts, self.folder, self.runs = scripts, scripts.folder.parent, {}
        shutil.copy(WORKLOAD / "witness.py", scripts.folder)
        (self.folder / "script").symlink_to(scripts.folder)

    def env(self, run):
        return witness_env(self.scripts.sim.url, run, self.folder / "traces")

    def attempts(self, run):
        """What each attempt has received so far."""
        return read_traces(self.folder / "traces")[run]

    def received(self, run):
        return max(map(len, self.attempts(run)), default=0)

    def received_by(self, process):
        """While an attempt replays, the traces of earlier ones are set aside, so only its own may be read."""
        try:
            own = (self.folder / "traces").glob(f"*-{process.pid}.jsonl")
            return sum(path.read_text().count("\n") - 1 for path in own)
        except FileNotFoundError:  # So is their folder, until the attempt makes it again.
            return 0

    def await_tidying(self):
        """The helper process of a killed attempt may still be putting files back."""
        [lock] = self.scripts.state.rglob("lock")
        with open(lock) as file:
            fcntl.flock(file, fcntl.LOCK_EX)

    def note(self, run, script, args, code, stdout, stderr):
        answers = self.runs.setdefault(run, Run(script.name, list(map(str, args)))).answers
        answers.append(Answer(code, stdout, stderr, time.time(), time.time()))

    def violations(self, faults=(), quota=None):
        for name, run in self.runs.items():
            run.served = msgspec.convert(self.scripts.sim.log(name), list[Served])
        stats = self.scripts.sim.stats()
        Record(self.runs, list(faults), quota, stats["peak"], stats["refused"]).save(self.folder)
        return [f"{found.promise}: {found.run}: {found.detail}" for found in check(self.folder)]
