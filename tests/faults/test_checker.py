"""The checker finds each kind of wrong record. The records are those of plain Python, each spoilt in one way."""

import copy
import json
import shutil
import subprocess
import sys

import msgspec
import pytest

from lookahead.chaos import database
from lookahead.chaos.check import EFFECTS, check
from lookahead.chaos.load import WORKLOAD, witness_env
from lookahead.chaos.record import Answer, Fault, Record, Run, Served
from lookahead.core.errors import PARKED

pytestmark = pytest.mark.processes

SCRIPT = "errand.py"


@pytest.fixture(scope="module")
def original(sim, tmp_path_factory):
    folder = tmp_path_factory.mktemp("record")
    shutil.copytree(WORKLOAD, folder / "script")
    env = witness_env(sim.url, folder.name, folder / "traces")
    done = subprocess.run([sys.executable, WORKLOAD / SCRIPT, "x", "2"], env=env, capture_output=True, text=True)
    served = msgspec.convert(sim.log(folder.name), list[Served])
    run = Run(SCRIPT, ["x", "2"], [Answer(done.returncode, done.stdout, "", 0, 1)], served=served)
    Record({folder.name: run}, faults=[], quota=1, peak=1).save(folder)
    return folder


class Spoiler:
    def __init__(self, folder):
        self.folder, self.record = folder, Record.load(folder)
        (self.run,) = self.record.runs.values()
        self.answer, self.effects = self.run.answers[0], [call for call in self.run.served if call.tool in EFFECTS]
        (self.trace,) = (folder / "traces").iterdir()

    def nothing(self):
        pass

    def repeated_output(self):
        self.answer.stdout += self.answer.stdout[-5:]

    def other_exit_code(self):
        self.answer.code = 9

    def one_answer_for_two_votes(self):
        first, second = self.run.served[:2]
        self.trace.write_text(self.trace.read_text().replace(second.result, first.result))
        self.answer.stdout = self.answer.stdout.replace(second.result, first.result)

    def stale_read(self):
        lines = [json.loads(line) for line in self.trace.read_text().splitlines()]
        first, second = [line for line in lines if line.get("args") == {"path": "report"}]
        self.answer.stdout = self.answer.stdout.replace(second["result"], first["result"])
        second["result"] = first["result"]
        self.trace.write_text("".join(json.dumps(line) + "\n" for line in lines))

    def repeated_effect(self):
        self.run.served.append(copy.copy(self.effects[-1]))

    def lost_effect(self):
        self.run.served.remove(self.effects[0])

    def swapped_effects(self):
        one, other = self.effects[:2]
        one.start, one.end, other.start, other.end = other.start, other.end, one.start, one.end

    def overlapping_effects(self):
        self.effects[0].end = self.effects[1].end

    def changed_result(self):
        earlier = self.trace.read_text().splitlines(keepends=True)[:2]
        self.trace.with_name("earlier.jsonl").write_text("".join(earlier).replace(self.run.served[0].result, "other"))

    def asked_again(self):
        self.run.served.append(msgspec.structs.replace(self.run.served[3], start=self.effects[-1].start))

    def lost_output(self):
        self.run.reread = Answer(self.answer.code, "", "", 2, 3)

    def over_quota(self):
        self.record.peak = 2

    def refusal(self):
        self.record.refused = 1

    def never_ended(self):
        self.answer.code = None

    def parked_by_a_runner(self):
        self.record.faults = [Fault("kill:runner", ["runner1"], ["runner"], 0, 1)]
        self.run.answers.insert(0, Answer(PARKED, "", "", 0, 1))

    def parked_at_a_commit_as_another_runner_died(self):
        self.parked_by_a_runner()
        self.run.answers[0].stderr = "a commit was cut short"

    def parked_at_a_difference_under_unknown_faults(self):
        self.parked_by_a_runner()
        self.record.faults, self.run.answers[0].stderr = None, "replay has diverged"

    def lost_and_submitted_again(self):
        self.run.was_lost = True

    def parked_by_a_relay(self):
        self.parked_by_a_runner()
        self.record.faults = [Fault("kill:relay", ["relay1"], ["relay"], 0, 1, [self.effects[0].peer])]

    def parked_at_its_relays_death(self):
        self.parked_by_a_relay()
        self.record.faults[0].ended = self.run.answers[0].ended = self.effects[1].end

    def parked_at_another_relays_death(self):
        self.parked_at_its_relays_death()
        self.record.faults[0].addresses = ["elsewhere"]

    def parked_as_a_clock_jumped(self):
        self.parked_at_its_relays_death()
        self.record.faults[0].name = "skew:relay"

    def asked_again_by_a_relay_that_was_cut_off(self):
        self.asked_again()
        last = self.effects[-1]
        self.record.faults = [Fault("cut:relay", ["relay1"], ["relay"], 0, last.end, [last.peer])]

    def asked_again_while_another_was_cut_off(self):
        self.asked_again_by_a_relay_that_was_cut_off()
        self.record.faults[0].addresses = ["elsewhere"]

    def asked_again_by_a_relay_that_was_killed(self):
        self.asked_again_by_a_relay_that_was_cut_off()
        self.record.faults[0].name = "kill:relay"

    def parked_long_after_a_relays_fault(self):
        self.parked_by_a_relay()
        self.record.faults[0].ended = self.effects[0].start - 1
        self.run.answers[0].ended = self.effects[-1].end

    def asked_again_at_a_later_fault(self):
        self.asked_again()
        self.record.faults = [Fault("cut:relay", ["relay1"], ["relay"], *[self.effects[-1].start] * 2)]

    def other_half_line(self):
        self.parked_by_a_relay()
        self.run.answers[0].stdout = self.answer.stdout.partition("\n")[0] + "\nhalf"

    def half_line_withdrawn(self):
        self.other_half_line()
        self.run.answers[0].stderr = "parked: this streamed answer was cut off by a crash"

    def parked_in_its_runners_stream(self):
        self.parked_at_its_relays_death()
        self.record.faults[0].name, self.record.faults[0].roles = "kill:runner", ["runner"]
        self.run.answers[0].stderr = "parked: this streamed answer was cut off by a crash"

    def parked_in_a_stream_at_another_runners_death(self):
        self.parked_in_its_runners_stream()
        self.record.faults[0].addresses = ["elsewhere"]

    def half_printed_stream(self):
        self.half_line_withdrawn()
        self.answer.stdout = self.answer.stdout.replace("\n", "\nhalf\n", 1)

    def other_line_before_a_stream(self):
        self.half_printed_stream()
        self.run.answers[0].stdout += "\nhalf"

    def half_line_superseded(self):
        self.half_line_withdrawn()
        shown = len(self.run.answers[0].stdout.encode())
        self.run.superseded = [(shown - len("half"), shown + 1)]

    def superseded_with_no_cut_stream(self):
        self.half_line_superseded()
        self.run.answers[0].stderr = ""

    def more_withdrawn_than_superseded(self):
        self.half_line_superseded()
        self.run.superseded = [(start + 1, end) for start, end in self.run.superseded]
        self.run.answers[0].stdout = self.run.answers[0].stdout.replace("\nhalf", "\n?alf")

    def half_line_kept_after_the_end(self):
        self.half_printed_stream()
        self.run.reread = self.answer


BROKEN = {
    None: "nothing parked_by_a_relay half_printed_stream parked_at_its_relays_death "
    "asked_again_by_a_relay_that_was_cut_off half_line_superseded",
    "sequential": "repeated_output other_exit_code one_answer_for_two_votes stale_read",
    "effects": "repeated_effect lost_effect swapped_effects overlapping_effects",
    "saved": "changed_result asked_again lost_output other_half_line other_line_before_a_stream "
    "half_line_withdrawn asked_again_at_a_later_fault asked_again_while_another_was_cut_off "
    "asked_again_by_a_relay_that_was_killed superseded_with_no_cut_stream more_withdrawn_than_superseded "
    "half_line_kept_after_the_end lost_and_submitted_again",
    "quota": "over_quota refusal",
    "recovery": "never_ended parked_by_a_runner parked_long_after_a_relays_fault "
    "parked_at_another_relays_death parked_as_a_clock_jumped parked_in_a_stream_at_another_runners_death "
    "parked_in_its_runners_stream parked_at_a_commit_as_another_runner_died "
    "parked_at_a_difference_under_unknown_faults",
}


@pytest.mark.parametrize(("way", "promise"), [(way, key) for key, ways in BROKEN.items() for way in ways.split()])
def test_a_spoilt_record_breaks_its_promise(original, tmp_path, way, promise):
    spoiler = Spoiler(shutil.copytree(original, tmp_path / "record"))
    getattr(spoiler, way)()
    spoiler.record.save(spoiler.folder)
    broken = {violation.promise for violation in check(spoiler.folder)}
    assert promise in broken if promise else not broken


def test_the_command_gives_a_verdict_for_each_promise(original, scripts):
    outcome = scripts.cli("chaos", "check", original)
    assert outcome.code == 0 and outcome.stdout.count("\nkept") == 5


def test_a_folder_with_no_record_is_named(scripts):
    outcome = scripts.cli("chaos", "check", scripts.folder)
    assert outcome.code == 2 and "holds no record" in outcome.stderr


def test_a_row_that_is_lost_or_doubled_is_found(sim, tmp_path):
    shutil.copytree(WORKLOAD, tmp_path / "script")
    with database.serving("127.0.0.1") as conninfo:
        database.prepare(conninfo)
        env = witness_env(sim.url, "ledger", tmp_path / "traces") | {"WITNESS_DATABASE": conninfo}
        stdout = subprocess.check_output([sys.executable, WORKLOAD / "ledger.py", "ledger", "1"], env=env, text=True)
        rows = database.entries(conninfo, "ledger")
    served = msgspec.convert(sim.log("ledger"), list[Served])
    for left, broken in (rows, []), (rows[1:], ["effects"]), (rows[:1] + rows, ["effects"]):
        run = Run("ledger.py", ["ledger", "1"], [Answer(0, stdout, "", 0, 1)], served=served, rows=left)
        Record({"ledger": run}, faults=[]).save(tmp_path)
        assert [violation.promise for violation in check(tmp_path)] == broken
